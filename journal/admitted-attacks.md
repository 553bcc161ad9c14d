# The attacks that the security guide admits

Each was judged against [SECURITY.md](../SECURITY.md), [the threat model](../docs/security.md#threat-model) and [the promises](../docs/promises.md), by reading them.
An independent review read them again, and changed one judgement, that on filling the disks.

| Attack | Judgement |
|---|---|
| `cat --at` gives a record that a writer hid in a payload | It was a wrong answer, and is fixed as W12 |
| A writer makes each reader hold hundreds of MiB | In a gateway it denied service to other tokens, and is fixed as [X5](bugs/X05-tails-exhaust-a-gateway.md). In a reader's own process it is bounded, and reaches only those who read a file that the writer may append to |
| A writer makes each reader look back a long way | It stays. It delays only the readers of that writer's files, as appending that much would, and cutting the search short would let a record through twice |
| An append token uses up a file's chunk indices | It takes days, raises an alert at half way, and loses no record. But where tokens share a file it denies service to the others, which SECURITY.md counts, so it is an open bug, [X26](bugs/X26-a-token-uses-up-a-files-indices.md) |
| An append token fills every disk | It denies appends to other tokens, which SECURITY.md counts as a vulnerability, so it is an open bug, [X8](bugs/X08-a-token-fills-the-disks.md). A quota on bytes would be a new feature. A full cluster loses nothing and serves reads. The remedy is to revoke the token and purge its files |
| Four tokens at their quotas fill the cluster's | It stays. No single token can, only an admin at `/` can make tokens, and `tallyfs quota` can lower a token's share. Promise 44 states it |
| Certificates can't be revoked, and a chunkserver's key can falsify any file | It stays. The threat model covers strangers, clients and other clusters, and not a stolen node's key. The guide lists what each key allows, and the remedy |

A second independent review doubted the judgement on chunk indices, and a third changed it and wrote its test. Neither ran the other attacks.
