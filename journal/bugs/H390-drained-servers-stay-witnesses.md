# H390: drained servers stayed on the panel of witnesses

**This is partly open.**

- **Found by** an independent test of L210's fix, which caused it.
- **How it showed.** Nine servers were replaced, drained and stopped. No file could be made until all nine had been forgotten.
- **Cause.** The choice of the panel ignored drains.
- **Fix.** A draining server gives its place to any other that works. That costs a change of the panel.
- **What is left.** With fewer than nine others, or below level 2, it stays on the panel until it is forgotten. The panel should shrink, and a drain should end only once its server is off it.
  The same test found that a witness which returns at a new address doesn't count as heard.
- **Tests.** `drained_servers_give_their_places_on_the_panel_to_others`, and `drained_servers_leave_a_panel_that_nobody_else_can_join`, which is expected to fail.
