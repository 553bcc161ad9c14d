# W1303: A stored batch's retry got 404 after a `mv`

- **Found by** an independent test of the clients.
- **How it showed.** With `create=false`, the retry of a numbered batch got 404, which says that nothing was appended. The batch was in the moved file.
- **Cause.** A batch's alias was looked up only as part of a claim in the file at its path.
- **Fix.** If the path has no file and can't get one, the gateway asks the leader for the alias. Below level 4 it can't, and answers 409, for an unknown outcome.
- **Test.** `test_a_stored_batchs_retry_is_answered_though_its_path_has_no_file`.
- **Cost.** One more read for a numbered batch that is refused for its path.
