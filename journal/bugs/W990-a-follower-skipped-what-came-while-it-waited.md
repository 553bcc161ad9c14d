# W990: A follower skipped what was appended while it waited for a seal at its start

**Found by** an independent check of clients' histories, and an independent test of the clients.

**How it showed.** After a power cut with one server 40 s late, `tail -f --order number -n 0` gave none of the 68 records that were acknowledged during its wait, and no error.

**Cause.** A start by number took the catalog's next number at the end of the wait, and not the number at the commit marks from before it. H891's fix had taken the limit off that wait.
There were three twins:

- `consumer seek --to-end` took the same number.
- On a wide file, a follower in any order listed the leases again after waiting for one that was ending, and so skipped what the others had taken meanwhile.
- A plain `tail -f` that learnt only after the wait that a wide file's last records are unknown then started at the end of that moment.

**Fix.** A follower keeps to its first list of leases, and waits for each lease on its own. After the wait, a start by number asks a server how many records precede each mark, and the catalog for the lowest number beyond them.
`tail -f` opens a reader at the end beside its first one.

On a wide file, no number need divide old records from new ones. A follower that has waited five seconds, which is when it warns, takes the lowest new number, and so may get some older records.
After a shorter wait it starts at the end as it is then, and so does a seek after any wait. Otherwise every start on a wide file that nobody follows could give a lease's whole life of old records.
Those starts, and Kafka's `latest`, are still the file's end at some moment during the call.

**Cost.** A start by number that can't count from a lease's base makes three or four more requests. A plain `tail -f` asks for the commit marks twice. No format changes.

**Tests.** The stories in `late_starts.rs`, and `test_tail_of_a_wide_file_whose_last_records_are_unknown_has_what_came_while_it_waited_for_a_seal`.

## The outcome

In 0.4.0 a follower always starts at the lowest new number, and passes the older records above it. See [trims that change no answer](../trims-that-change-no-answer.md).
Kafka's `latest` and a seek keep to their first list of leases too, and take the lowest number that is above every older record. See [the runs with real clients](../real-kafka-clients.md#latest-during-an-outage-w990).
