# H311: a full disk gave its reserve away

**Found by** an independent test of the store.

**How it showed.** Another program filled XFS or ext4 disks. A purge then freed nothing, since freeing a segment of the log needs the reserve.

**Cause.** A full XFS refuses `fallocate` even for blocks that the file has, and the store removed the reserve on that error. On ext4, saving the identity spent the reserve, whose blocks went to root's share.

**Fix.** Only the missing part of a file is allocated, and the reserve is kept if it can't grow. On a full disk the identity's two copies are overwritten in place, one after the other.

**Cost.** None, on a disk that has room.

**What is left.** A file system that copies on write still spends the reserve on the identity, which is part of [H33](H33-a-log-that-cannot-be-compacted.md).

**Test.** `saving_the_identity_of_a_full_disk_frees_nothing`, in `crates/store/tests/store/full_disk.rs`. The suite has no XFS, so only the finder's script has checked that half.
