# Rewriting the manual

## The problem

`docs/` had grown to 59,231 words, and the changelog to 9,648. Each fix had added its clause to whichever sentence was nearest, so the pages read as lists of special cases.
Rule S19 alone had over 600 words. A review and a trial by a newcomer to the project, both made by models, found terms that were used before they were defined, and known issues that only their fixer could follow.

## The options

- **Shorten each sentence.** That is how the later rules had lost their nouns, so it was not tried again.
- **Delete the rare cases.** Many are the only statement of why the code is safe, and several are limits that a user can meet.
- **Write each page for one reader.** We chose this. A guide says what a user does and must know. A rule gives its idea and its reason. The rare cases of a rule lie beside the code that keeps it.

Of the 23,400 words that left `docs/`, not counting the performance report, about 10,700 were cut, and about 12,700 are now in the pages of seven crates and of the lab. The rules' rare cases, which are about 7,400 of those, were rewritten as they moved.
The disk's layout and the lab's reference, about 5,200 words, moved nearly as they were.

## What moved where

| From | What | To |
|---|---|---|
| `protocol.md`, `recovery.md`, `concepts.md`, `guide/repair.md` | Stays, windows, trims, the cluster's time, second seals, the witnesses' counts, which leases keep their primary, and the receipts for pieces | [crates/coordinator/README.md](../crates/coordinator/README.md) |
| `protocol.md`, `guide/reading.md` | The kinds of leap, the edges of consumers, each change's precondition, and every rule of the levels below 3 | [crates/catalog/README.md](../crates/catalog/README.md) |
| `protocol.md`, `recovery.md`, `guide/coordinators.md` | How a client picks a coordinator, what a stalled writer does, the parts of numbered batches, and readers' exceptions | [crates/client/README.md](../crates/client/README.md) |
| `protocol.md`, `guide/kafka.md` | The rare cases of K1 to K8, and the timing of fetches | [crates/kafka/README.md](../crates/kafka/README.md) |
| `recovery.md` | The rare cases of S17 and S18 | [crates/consensus/README.md](../crates/consensus/README.md) |
| `reference/wire-format.md`, `security.md` | The node key, and the proof that overtakes strangers | [crates/rpc/README.md](../crates/rpc/README.md) |
| `reference/chunk-format.md` | A disk's directory, its log, its identity and its stamp | [crates/store/README.md](../crates/store/README.md) |
| `internals/lab.md` | All of it | [testing/lab/README.md](../testing/lab/README.md) |
| `guide/kafka.md` | Which clients are tested | [The matrix's page](../testing/interop/kafka-clients/matrix/README.md) |
| `guide/repair.md`, `guide/reading.md` | Retention, the trash, and trimming to a cursor | [docs/guide/space.md](../docs/guide/space.md) |
| `CHANGELOG.md` | The line for every fix, and the costs of 0.3.0 | [The changes in full](changes-in-full.md) |

## What was cut

We cut what `--help`, an error's text, a metric's own description or the API's reference already says: the lists of commands, options, methods and metrics, and the tables of errors that name their own remedy.
We also cut what two or three pages each said, and the behaviour of levels 0 and 1, at which nothing runs now. Every rule and promise keeps its number, and the known issues link to the same bugs.

## Trying the Collector's configuration

We built the OpenTelemetry Collector 0.165.0 from its Go modules, with only the three components that [the guide](../docs/guide/gateway.md#opentelemetry) uses, and gave it the guide's configuration with its own metrics turned off.
It shipped 50,000 numbered lines on loopback, at 2,000 a second, from a log that was rotated every 10,000. The gateway and a chunkserver were each killed once. In all runs but the first, a second exporter also sent every line to a mock server.

| The Collector | Lines lost | Lines repeated |
|---|---|---|
| Killed once, in two runs | 0 and 60 | 0 and 0 |
| Killed six times | 160 | 400 |
| Stopped with SIGTERM six times | 0 | 200 |
| Killed six times, with the feature gate `stanza.synchronousLogEmitter`, in three runs | 0, 0 and 0 | 0, 600 and 640 |

The first run alone would have passed a configuration that loses lines. The mock lacked as many lines as Tallyfs did, so the Collector had lost them before it sent them, and the guide now asks for the gate.
The order stepped back 2 to 25 times in each run, and did so at the mock too wherever we counted it there.
