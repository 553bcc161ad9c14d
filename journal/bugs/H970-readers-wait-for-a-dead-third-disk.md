# H970: After a power cut that kills a server, readers wait for an operator

- **Found by** the independent check's probe `site_power_cut_on_defaults`. An independent review of the documents found that only a limit of the promises stated it, and not the known issues.
- **How it shows.** All three of a lease's servers stop, and one stays dead. Native appends move on. Readers, consumers, Kafka's producers and retention wait until that server is forgotten. In 0.2.0 they waited for 15 s.
- **Cause.** It is the cost of the fixes of L208, W300 and W301. Two disks that went back to recent images hold the same bytes as two sound ones.
- **Why it is open.** [The options that were tried](../waiting-for-every-disk.md) either give those wrong answers again, or add a round trip to every append.
- **Test.** `two_sound_disks_seal_a_lease_after_a_power_cut_with_no_operator` is marked.
