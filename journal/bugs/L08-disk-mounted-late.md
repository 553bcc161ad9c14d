# L8: A disk that was mounted beneath a running server had its identity overwritten

## How it showed

After a power cut, three servers started before their disks were mounted, and formatted the empty mount points. The disks were then mounted, and the servers restarted. All three refused to start, and none of 2,000 acknowledged records could be read.

## Cause

The store named every file by its path. So its next identity file, segment or replica went to the disk that had just been mounted.

## Fix

A store holds its directory open, and the runtime resolves each path beneath it through that descriptor. No write can reach another directory, whenever the mount happens.
The store also checks that the path still leads to its directory, at each check of its health and before it saves its identity, which each new lease makes it do. If not, the disk fails, with a message that says to restart the server.

## Test

    cargo test --workspace --test store mounted_beneath
    pytest testing/interop/test_replaced_directories.py

## Cost

A chunkserver or a coordinator needs `/proc`, and says so if it is missing. Each call that takes a path follows one more link, which was not measured.

## What is left

A chunkserver makes no disk on an empty mount point that `/etc/fstab` lists ([L29](L29-a-seal-from-one-old-image.md)). It can't tell any other from a new disk, since both are an empty directory.
What it stores there before the mount stays beneath the mount point, and counts as one lost disk after the restart, which repair makes good. `deploy/chunkserver.toml` says how to prevent that.

## Review

An independent review found the same bug in the coordinator, and fixed it. A coordinator started on its empty mount point, its disk was mounted, and `tallyfs init` then overwrote the identity file and the log on that disk.
A coordinator now holds its directory open too, and refuses to take an identity once the path leads elsewhere. `test_a_coordinators_disk_that_is_mounted_late…` fails without that.
A blank coordinator that has already joined its cluster doesn't notice a later mount. It goes on writing beneath the mount point, which counts as a lost disk at its next start.

The review also ran `tallyfs dev` with no privileges or capabilities, a read-only root and `/proc/sys`, and `hidepid=invisible`, which stands in for the hardening of the units in `deploy/`. It worked. It was not run under systemd itself.

A second independent review read how a coordinator holds its directory (a492742), and found no fault. It ran nothing.
