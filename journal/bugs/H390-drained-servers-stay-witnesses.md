# H390: drained servers stayed on the panel of witnesses

- **Found by** an independent test of L210's fix, which caused it.
- **How it showed.** Nine servers were replaced, drained and stopped. No file could be made until all nine had been forgotten.
  The same test found that a witness which returned at a new address didn't count as heard.
- **Cause.** The choice of the panel ignored drains, and members were known by address.
- **Fix.** A draining server leaves the panel, which shrinks if it must, once three other servers work. Its drain ends only when neither the current panel nor the previous one has it.
  Below level 2 no panel is named, so the panel is every server that isn't draining, and a change needs as many of those as it needed of all. Members are now [known by their disks](L210-too-few-witnesses.md#members-are-disks).
- **Cost.** A draining server is no witness though it runs, so a small cluster tolerates fewer failures during a drain.
- **Tests.** The three named `drained_servers_…` and `a_witness_at_a_new_address_is_heard_by_each_leader`, in `stories/witness_panel.rs`, failed before the fix. `a_panel_that_has_shrunk_hides_no_change_from_the_old_one` guards it.
