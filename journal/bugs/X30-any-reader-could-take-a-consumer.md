# X30: Any read token could take over another's consumer

## How it showed

A review of the code and the journal found it. A second token could open the name, which fenced its owner, and commit past unread records.

## Cause

Names belonged to the file alone, so that replacing a token wouldn't lose the place.

## Fix

From level 2, every consumer has the rule of Kafka's groups. Only its token or an administrator runs it, and once that token has ended it goes to the next that opens it.

[X40](X40-an-ownerless-consumer.md) later ended that inheritance, since any reader could be the next. An owner's handmade commit can still pass the end of an open lease, which harms only itself.

An independent test of that fix found that a consumer which no token had made was closed to all of them, and that another token could renew or release a batch by its receipt. Such a consumer now goes to the first token that runs it, an administrator's run takes none over, and renewals are checked.

## Cost

A pool's workers must share a token, and joining a pool with a token takes a log entry.

## Test

`a_consumer_is_run_only_by_its_own_token…`, among the catalog's tests. The test of who may move or remove a consumer had asserted that another token could open it, and now asserts the refusal.
`testing/interop/test_consumer_owners.py` checks the rule on real processes, through Python, the gateway and a handmade commit.

**A fault of the fix.** Secured seeds that begin at level 1, such as 1000000186, found that members' catalogs differed. A remembered answer named the consumer's owner, which a snapshot at that level leaves out. The answer now names it only at level 2.
