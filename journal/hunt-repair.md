# A review of repair's changes since be4587b

## What was run

- **Copies of unsealed leases, in 50 random stories.** One or two of a lease's replicas returned in turn, with rot, bad sectors or a slow disk, while other servers and coordinators lost power. All three were then forgotten.
  A reader had to get every record, or else all that some replica had verified, an error and an alarm. After the fix of [L50](bugs/L50-a-lease-copy-lacked-a-verified-frame.md), 49 stories met that.
  In the other, a disk that read 20 kB a second took 80 of its 120 s to open, and was lost before a copy was made. The reader got an error. These stories weren't kept.
- **Requests that outlast their timeouts** gave [H50](bugs/H50-a-seal-never-ended-on-slow-disks.md). A fence still times out after 10 s and is sent again, but shares the scans of the first.
  A story in which a slow disk had bad sectors in two open chunks, whose scans are kept for only 30 s, ended in a seal. So fences weren't changed.

## What was only read

The adoption of a provisional seal's chunks, the deletion of excess replicas and its receipts, the reasons that a drain gives for waiting, and the leader's half of `repair give-up`. No fault was found in them.

An independent review later ran those: 80 random stories of drains, adoptions and deletions, and 30 in which a doubled `repair give-up` met a crash or a pause of the leader or the server. None failed. These stories weren't kept.
