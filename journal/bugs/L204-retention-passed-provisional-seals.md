# L204: Retention passed a provisional seal

- **Found by** an independent test of the core.
- **How it showed.** A waiting consumer lost 19 of 20 records.
- **Cause.** Retention stopped only at leases, but a provisional seal holds up numbers too.
- **Fix.** At level 2 it stops at a provisional chunk that isn't lost, and gives time to catch up if the seal took over 5 s.
- **Cost.** The file grows until the seal is final, and for at least five minutes after a slow one.
- **Test.** `retention_waits_until_a_seal_is_final_and_then_lets_consumers_catch_up`.
