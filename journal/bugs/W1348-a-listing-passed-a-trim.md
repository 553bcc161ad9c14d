# W1348: An S3 listing passed a trim of a file that it had yet to reach

- **Found by** an independent test of the guides.
- **How it showed.** Twelve objects existed as a listing began. A later file was trimmed after the first page, and the listing gave nine with no error.
- **Cause.** A page checked only the file at which the previous page had ended.
- **Fix.** The first page adds up the starts of all the later files, and its token carries the sum. Each page takes away those that it reaches, and the last fails if anything is left. Checking every file on every page would take the square of the time.
- **Tests.** `test_a_listing_fails_if_a_file_is_trimmed_before_its_turn_but_not_if_that_was_before_it_began`.
- **Cost.** A listing of several pages makes two more requests for each file. A long one of files with busy retention may fail each time, and then needs narrower prefixes. A gateway of 0.4.0 and a newer one refuse each other's tokens.
