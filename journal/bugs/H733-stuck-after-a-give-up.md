# H733: A seal stayed stuck after every give-up

- **Found by** an independent test of the core.
- **How it showed.** A lease's last record had been reported as committed, and had a bad sector in the log of each disk. Every `repair give-up` succeeded, and the lease was then never sealed, with no further command on offer.
- **Cause.** A start leaves an unreadable end of its log out of the replica. Giving up therefore left no mark, and each copy ended cleanly below the commit mark, where no seal may end.
- **Fix.** The leader tells the disk how much of the chunk is committed. If the log may hide that much, the copy is filled out with zeros and marked, so the seal puts a void there.
- **Cost.** One more field, so it needs level 2. Finalize an upgrade before giving up on such a frame.
- **Test.** `the_lease_is_sealed_once_the_offered_give_ups_have_been_run`.
