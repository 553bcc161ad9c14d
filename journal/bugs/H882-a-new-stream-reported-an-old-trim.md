# H882: A new Spark stream with `since` reported a trim that came before it

**Found by** an independent test of the clients and connectors.

**How it showed.** On a trimmed wide file, the stream failed with `Trimmed` at every try.

**Cause.** A stream noted a file's earlier trims only if it had no place in that file, and `since` gives every file a place.

**Fix.** The first offset notes them too, and later offsets keep them until a batch begins beyond them.

**Cost.** Such a stream makes one more request for each file when it starts.

**Test.** `test_a_new_stream_since_a_time_has_what_a_trim_has_left_of_a_wide_file_and_an_older_one_fails`.
