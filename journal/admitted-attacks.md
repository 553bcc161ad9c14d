# Attacks that the documents admitted

At `be4587b` the documents admitted six attacks. Each is judged here against [SECURITY.md](../SECURITY.md) and [the threat model](../docs/security.md#threat-model).

| Attack | Verdict |
|---|---|
| `cat --at` gave a record that was forged inside a payload | It broke a promise, and is fixed. Every read by offset now walks the chunk's frames from its start |
| An append token can fill every disk | It denies service to other tokens, so it is a vulnerability, and is open as [X8](bug-X08-a-token-fills-the-disks.md) |
| An append token can use up a file's chunk indices in 3 to 48 days | It is outside the threat model. It harms only a file that the token may already fill with anything, `status` warns at half way, and the file can be rotated |
| A writer can cost each reader long look-backs and hundreds of MiB | It is outside the threat model for a reader's own process, since the writer could as well append that many bytes. It never costs a right answer. In a gateway it is fixed ([X5](bug-X05-tails-exhaust-a-gateway.md)) |
| Four tokens fill the cluster's quotas | It is outside the threat model. Shares are by token, only an admin at `/` makes tokens, and that admin sets the quotas |
| Certificates can't be revoked, and one chunkserver's key can falsify any file | It is outside the threat model, in which nodes trust each other. The remedy is new credentials |

An independent review read these verdicts against the threat model, and ran none of the six. It doubts one: where tokens share a file, using up its chunk indices denies service to the others, which SECURITY.md counts.
That takes days, raises an alert, and loses nothing.
