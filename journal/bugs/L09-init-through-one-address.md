# L9: `init` through one address started a second cluster, or a cluster of one

## How it showed

One of three coordinators was wiped while another was down. `init` through the wiped one formed an empty cluster, and the chunkservers stayed with it.
At a first start, `init` through one of three addresses formed a cluster of one, which `status` called healthy.

## Cause

`init` took the addresses that it was given as the whole membership. Also, the cluster's id was checked only in the handshake, so a connection that had been opened to a blank member
went on working after that member joined another cluster.

## Fix

Each member reports the peers that it was started with, and `init` refuses if it would leave one out. A peer that proves to be another name for a named member is allowed.
A restored member makes the same check when it starts. A connection that was opened before a node had a cluster breaks once the node joins another than its peer's.

## Test

```sh
cargo test --workspace --test partial_init
cargo test --workspace --test calls a_connection_to_a_blank_node
cargo test --workspace --test simulated a_restore_that_names_one
```

The probe `init_through_one` of `testing/promises` passes.

## Cost

The status that members exchange has a list of addresses more. A cluster can no longer be formed from only some of the configured coordinators.

## What is left

A wiped coordinator that is started with no peers at all knows of no cluster, so `init` still forms one on it. The old cluster's servers refuse to talk to it.

## Review

An independent review read the change, and found nothing. With the restored member's check disabled, `a_restore_that_names_one…` fails. Its original tests were marked as failing on a90b95d.
