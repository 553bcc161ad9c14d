# H1386: The gateway refused its own cursor of a large directory

**Found by** an independent test of directories and consumers.

**How it showed.** With `cursors=true`, 2,000 short records in 2,000 files took 152 MB, and going on from the last cursor got 414.

**Cause.** A cursor had 40 characters for each file, could be given only in the URL, and followed every group of records.

**Fix, and its cost.** From level 4 a cursor of over 2 KB is compressed, and at any level it can be sent as the request's body. Such a cursor follows only as many bytes of records as it has itself, or a second's worth. So a client that breaks off may have more to drop.

**Test.** `test_a_long_cursor_comes_seldom_and_goes_back_in_a_url_or_a_body`.
