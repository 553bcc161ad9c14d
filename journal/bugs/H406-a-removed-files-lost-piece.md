# H406: a removed file's coded chunks stayed degraded

- **Found by** an independent test of the operator's tools.
- **How it showed.** With nine servers, one died and was forgotten. The chunks of a removed file were never repaired, and a later drain never ended. The alarm advised turning coding off, though it was off.
- **Cause.** The fix of H315 went back to replicas only for a drain, and these chunks had a more urgent need.
- **Fix.** It does so for every need that is at least as urgent as a drain.
- **Cost.** Those chunks take twice the space that they did.
- **Test.** `a_removed_file_that_loses_a_piece_with_no_server_to_spare_goes_back_to_replicas`.
