# H1387: Python and HTTP refused directories where the manual offered them

**Found by** an independent test of directories and consumers.

**How it showed.** `fs.consumer` and `POST /v1/consumers` said "is a directory", and `fs.scan` said that a directory's cursor wasn't a reader's.

**Cause.** Each opened one file.

**Fix.** `fs.consumer` takes a directory or a pattern, and a batch has its `file_id`. The other two still take one file, and the manual and the scan's error now say so. A gateway would have to look at the whole directory for each batch, and a scan needs its last cursor before it has read anything.

**Test.** `test_python_consumes_a_directory_and_says_why_it_cannot_scan_one_from_a_cursor`.
