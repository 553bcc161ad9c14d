# H1532: A panel that has shrunk below five stops changes that a whole one would confirm (open)

- **Found by** two stories that pass on 0.4.0, after [failed members began to leave the panel](../a-balanced-panel.md).
- **How it shows.** Two of six servers were down, so the panel had four members and needed three. One returned just as two members died. Three servers were running, but only two were members, and those couldn't confirm the panel that would admit the third.
  In a cluster of four, a starved server that kept missing its heartbeats was never rid of its excess replicas. That wasn't traced, but it passes if the panel doesn't shrink.
- **The fix to try.** Have `choose_panel` keep five members, or all that there are. The first story passed with that floor for clusters of five or more, and the second with it for all. No other story or seed has run on it.
- **What failed.** Having the smaller panel answer before it is named didn't help, since the deaths come afterwards.
- **Tests.** `no_frame_is_given_up_just_after_one_of_two_silent_copies_is_forgotten` and `a_starved_server_that_keeps_missing_heartbeats_is_rid_of_its_excess_replicas` are expected to fail. So the first no longer guards its refusal of a give-up.
