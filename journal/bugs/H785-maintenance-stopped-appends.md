# H785: after `server maintain`, one failure stopped appends though three servers were up

- **Found by** an independent test of the operator's tools.
- **How it showed.** One of four servers was back from its maintenance, but not yet resumed. Another died, and appends were refused with the advice to start more.
- **Cause.** A server under maintenance was given no lease, whatever the alternative.
- **Fix.** Such servers make up the three when too few others can, and hand their leases over once enough can. A draining server is never used, since it may have been called empty, so the refusal names it and `server resume`.
- **Cost.** Stopping a server that is being used in this way fails its leases over.
- **Test.** `a_server_under_maintenance_takes_leases_only_while_appends_would_stop_without_it` and `it_names_the_drained_server_that_appends_lack`.
