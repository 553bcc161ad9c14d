# X1: A revoked or expired token still acted

## How it showed

In an independent review, an admin token made another admin token ten minutes after its revocation, and an append token appended 8 s after its own.
The holder sent the request while the token was good, and kept it waiting, by withholding its payload or by reading an earlier reply slowly.

## Cause

A request was authorized once, when its message arrived. It could then wait for room in its connection's window, for its payload, for memory, for a thread and for a turn in the Raft log.
A long poll was answered without another check, and a gateway went on sending what it had read ahead.

## Fix

- `rpc` authorizes a request again just before its handler begins, and an append just before the primary takes it. A read-only request is authorized once more before its reply is sent.
- `AwaitLease` checks its token each time that it wakes.
- A log entry names the token whose request led to it, and the catalog refuses the entry if that token has ended at that place in the log. So nothing that a token asked for follows its revocation, however closely.
- A gateway asks about the token of each read under way, at most once a second for each token, and cuts the reply when the coordinators refuse the token.

## Test

```sh
cargo test --workspace --test ended_tokens
python -m pytest testing/interop -k is_cut_when_its_token_is_revoked
```

## Cost

An append with a token is checked twice, a change three times and a read four times, and each check is one BLAKE3 hash. A log entry grows by one byte, or by up to 11 with a token, which is part of the coordinators' format 5.
A token with reads under way costs the leader about one `Stat` a second from each gateway. The effect on speed was not measured.

## What is left

Replies that were made while the token was good, and are already in a connection's buffers, are still delivered. A gateway that can't reach the coordinators can't learn of a revocation,
and then sends what it has fetched. The life of a file token, 60 s, bounds how long it can go on fetching.

## Review

An independent review revoked a token between the log entries of a trim and of a purge. Neither went on, but both were reported as refused, which is [W19](W19-a-change-cut-short.md).
It read every other place where a client's request proposes a command, and found no other change that takes several entries in the token's name.
