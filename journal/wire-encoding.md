# Messages are plain Rust types, and records are framed once

## The problem

The design began with protobuf headers. Two things spoke against it as soon as the messages were written down.

- A reply whose default value means success is a known way to acknowledge falsely, and in protobuf every missing field has
  a default. An empty reply to `Replicate` would decode as "synced".
- The messages are also the vocabulary of the decision code. Generated types have no newtypes, no enums with data and no
  fixed arrays, so each message would be written twice, with a conversion between.

## Options

These were not measured against each other. A header is a few dozen bytes beside a payload that no encoder touches.

| | For | Against |
|---|---|---|
| `prost` | Fields can be added freely. Other languages can read it | The two points above, and a build step |
| `serde` with `postcard` | One definition. Every reply is a `Result`, and a missing or extra byte is an error | A message's layout can't change once released |

## The choice

`postcard`. A changed message gets a new method number, an unknown method gets a clear refusal, and the handshake carries a
version. Tests pin the bytes. Other languages come in through the gateway or the Python package, so nothing else has to
speak the wire format.

Records don't go through the encoder. A writer lays out the frame that will be on disk, and the primary fills in four bytes
of checksum where it lies in the receive buffer. The same bytes then go to both secondaries and to the disk.
