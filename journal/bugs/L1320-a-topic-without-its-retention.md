# L1320: An interrupted CreateTopics left a topic under its directory's retention

## How it showed

An independent test of the Kafka port made topics with `retention.ms=-1` in a directory that had a rule, and killed the gateway or the client meanwhile. The retry got `TOPIC_ALREADY_EXISTS`. One topic lacked its config, and the rule dropped 2,041 of its 3,000 acknowledged records.

## Cause

The gateway made the topic in one entry of the log, and set its retention in another. A retry stopped at the first.

## Fix

From level 4, `CreateTopic` carries the rule. Below that, the gateway makes the topic under a name that no topic can have, sets the rule there, and renames it. The name is a checksum of the request, so a retry finishes what it finds.

| Rejected for the older levels | Why |
|---|---|
| A retry that gets `Exists` sets the rule | The topic may be somebody else's, and there may be no retry |
| The stored configs carry the rule, and the leader completes it | A leader of 0.4.0 wouldn't, and level 2 has no configs |
| The directory and its rule first, and the partitions last | A topic of one partition would no longer be a file |

We read every other request that makes several changes:

| Request | Finding |
|---|---|
| AlterConfigs | It was safe to interrupt, but it shortened retention first, so a refusal of its other configs came after records had gone. The step that can drop records is now the last, and the rule is checked before either |
| `rm --purge` | A second run failed, since the path had gone, and left it in the trash. It now purges that |
| CreatePartitions, DeleteTopics, HTTP's and Python's changes | Each is one entry |
| DeleteRecords, `trim`, `trash empty`, `quota`, `server drain --rack` and `server resume` | Each step is part of what was asked for, and a second run does the rest |

## Test

```sh
cargo retest --test stories kafka_interrupted_changes
```

It kills the gateway, or hangs up, at every quarter of a millisecond of a request, at levels 2 to 4. The mutants are `topic-before-its-retention` and `limit-before-compaction`.

## Cost

Below level 4 such a topic takes three entries, and a token that administers the gateway's root. A request that is never retried may leave an empty `~new-topic-…` there.
