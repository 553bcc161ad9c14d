# W900: A rack's drain was said to be called off

- **Found by** an independent test of the operator's tools.
- **How it showed.** A server joined a rack during `server drain --rack`, which said "called off" while the drain went on.
- **Cause.** The command listed the rack anew, and took any server that wasn't draining for one that had been resumed.
- **Fix.** It follows the drain to its end. It then fails with the newcomer's name, since a script would otherwise stop a rack that still holds data.
- **Cost.** None.
- **Test.** `a_racks_drain_goes_on_when_a_server_joins_it_and_then_names_that_server` fails without the fix.
