# JSON batches, refused bodies and quiet tails at the gateway

An independent check with ordinary shippers and proxies found these. Each now has a test in `testing/interop`.

| Problem | Chosen | Also considered |
|---|---|---|
| A JSON array after a byte-order mark, or objects on lines, became one record, and got 413 once the batch passed 256 KiB | Parse every body that is labelled JSON. Each value is a record, and anything else gets 400 | Handling only those two forms leaves UTF-16, unlabelled gzip and `{…},{…}` silent. Several arrays could be batches or records, so they still get 400 |
| The refusal of a large body arrived as a broken connection | Answer at once, and discard the rest in the background whenever a body is dropped | Each handler used to discard before it answered, which missed every refusal made outside it, and a body that outlasted the timeout |
| A proxy cut a quiet tail after 60 s | Repeat the cursor line, or send a space before the next line of JSON | A blank line in `lines` would reach a consumer as a record, so `lines` and `raw` stay silent |
| The guide's syslog-ng stored 13,000 of 33,000 lines when the log was rotated in an outage | A reliable disk buffer of 10 GB. It took about 330 bytes for each short line | 100 MiB wasn't enough for those lines |
| A refused append left an empty file | The gateway checks sizes before it opens the file. `tallyfs append` waits up to a second for its first record | Waiting without limit would keep followers from opening the file of a quiet log. With chunks too small for a 256 KiB record, the limit is known only after opening, and the file is still left |
