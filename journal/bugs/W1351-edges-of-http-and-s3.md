# W1351: S3 ignored conditions on time, and a follower with a stop was silent

- **Found by** a review of the gateway, and independent tests of the clients and the guides.
- **How it showed.** `If-Unmodified-Since` and `If-Modified-Since` were ignored, and `partNumber=1` got 501. A follower in JSON with `to_number` sent no keepalives. The guide's pattern for one file's objects also took those of `clicks.1`.
- **Cause.** The conditions and the part were never built. Keepalives were left out on purpose, since a space might end the reply.
- **Fix.** Both conditions hold as on S3, and part 1 is the whole object. Every follower in JSON gets keepalives. The guide's pattern names the ten digits of the file's id. Polars takes `[0-9]` there, but not `?`.
- **Tests.** `test_conditions_on_time_hold_and_an_object_is_its_only_part` and `test_a_quiet_json_tail_is_never_silent_for_long`.
- **Cost.** A follower that reaches its stop after a quiet spell with no further record ends with spaces.
