# H404: servers that had changed address counted as unknown

- **Found by** an independent test of the operator's tools.
- **How it showed.** Three of five servers got new addresses after a backup. After the restore all five ran, but the open lease wasn't sealed until `server forget --unknown`.
- **Cause.** A new address takes a new server number, and each number counted as a server that had joined. Only a server with no known disk was taken off that count.
- **Fix.** At level 2, a new address that brings every disk of a known server isn't counted.
- **Cost.** One counter in level 2's catalog.
- **Test.** `the_seal_does_not_take_servers_that_changed_address_for_unknown_ones`.

## What is left

A move still counts if it was made below level 2, whose rules are frozen, or left one of the server's disks behind. The alarm now advises `server forget --unknown` once every server that exists is running.
