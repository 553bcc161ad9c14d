# L1302: A numbered batch with no epoch got 200 and wasn't stored

- **Found by** a review of [L41](L41-restarted-numbering.md), and shown by an independent test of the known bugs.
- **How it showed.** A shipper restarted its numbering, and its first batch equalled that of its last run. Four batches got 200, and three were stored.
- **Cause.** The gateway assumed that a shipper with no epoch never uses a number again.
- **Fix.** A number now needs an epoch, or a header in which the shipper says that. The request gets 400 otherwise. Refusing only the repeats would break fewer shippers, but an honest retry would never get its 200, and the restarted shipper's batch would still be lost.
  The guide and the errors also told a shipper not to send a batch again after a 409 or a 410, though it might never have been stored. They now say to send it under a new epoch.
- **Test.** `test_a_shipper_that_restarts_its_numbering_…`.
- **Cost.** Such shippers need one more header, which the changelog gives. Older gateways ignore it.
