# L460: Retention took a chunk whose servers were all down

- **Found by** a reading of what [L120](L120-retention-passed-a-waiting-seal.md) left.
- **How it showed.** Three servers were down for longer than a file's rule kept records. When they returned, a reader got nothing.
- **Cause.** Retention waited for seals, but an outage keeps readers from a recorded chunk just as well.
- **Fix.** The leader proposes no expiry of a chunk that isn't lost and can't be read from the running disks. Once it can, readers get as long as retention waited, up to five minutes. This holds at every level.
- **Not chosen.** A rule in the catalog would survive elections, but the catalog records nobody as down while most servers are.
- **Cost.** Such a file grows until a holder returns, or all are forgotten. An election ends the time for catching up, though not the wait for the servers. A reader that is overtaken gets `Trimmed`, as ever.
- **Test.** `retention_waits_for_a_chunk_whose_servers_are_all_down_and_then_for_its_readers` fails without the fix.
