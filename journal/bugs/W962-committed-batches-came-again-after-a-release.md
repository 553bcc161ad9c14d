# W962: Committed batches came again after a release

- **Found by** an independent test of clients' histories.
- **How it showed.** A lone consumer held four batches, released the first, got it again, and committed the fourth. It was then given the other three again.
- **Cause.** [W894](W894-a-lone-consumers-release-did-nothing.md)'s fix looked at the consumer's place only as it went back.
- **Fix.** Until it is where it was, the consumer asks for its place before each batch, and passes what has been committed, whether by a batch or by a receipt.
- **Test.** `a_batch_that_is_committed_after_a_release_does_not_come_again`.
- **Cost.** One query for each batch that comes again.
