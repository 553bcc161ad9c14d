# W991: A Spark stream passed a second trim of a wide file in silence

**Found by** an independent test of the clients.

**How it showed.** A stream planned its first batch of a trimmed wide file, and its sink failed. After a second trim, the replayed batch had 101 of its 405 records, and there was no error.

**Cause.** The stream saw a trim only if the highest trimmed number had risen. The first trim had taken the file's last number, so the second moved only the file's start.

**Fix.** A batch that begins among trimmed numbers also compares the file's start with the one at which the stream found it, as consumers do. Checkpoints already have that offset, so their format is the same.
The check follows the making of the splits, which notice any later trim themselves.

**Cost.** Such a batch makes one more request. If it began at a time, it also stops at a trim that took only older records, as other readers by number do.

**Test.** `test_a_replayed_batch_fails_after_a_second_trim_that_takes_only_numbers_below_those_of_the_first`.
