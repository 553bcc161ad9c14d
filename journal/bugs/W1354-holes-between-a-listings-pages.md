# W1354: An S3 listing had holes between its pages

- **Found by** an independent test of the S3 port.
- **How it showed.** A job got records 0 to 99 and 929 to 1,199 of one writer, and every request got 200. Another passed a restore between two pages. A `start-after` left out the new key of a chunk that had grown.
- **Cause.** A page went on at the chunk after the last key's, though that key had only a prefix of its chunk, and each page took the file's end afresh. A caller's `start-after` was treated in the same way. Nothing compared the file's amendments.
- **Fix.** The token carries the file's version as of the page that first met it, and the lease that was cut at a commit mark. No later page lists more of that lease, or any of a newer one. A new amendment fails the listing as [a trim](W1348-a-listing-passed-a-trim.md) does. `start-after` is compared as text.
- **Test.** `test_a_page_that_ends_in_an_open_chunk_leaves_no_hole_and_start_after_is_only_text`. The case of a restore has none.
- **Cost.** None.
