# W311: A running group's offsets could be deleted

**Found by** an independent test of Kafka's port.

**How it showed.** An administrator's OffsetDelete or DeleteGroups succeeded, and the members then skipped their backlog.

**Cause.** The guards looked only at the members of the caller's token, or at those that it may see.

**Fix.** One check, in the deletion itself, looks at the members of the token that owns the consumer too. At level 1 the owner isn't known, so any token's members count. A gateway that has just taken a group over knows another token's members only from their first heartbeat.

**Cost.** DeleteGroups reads each offset twice.

**Test.** `test_tokens_go_by_sasl_over_tls_keep_to_their_scopes_and_cannot_disturb_each_others_groups`.
