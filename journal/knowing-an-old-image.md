# Knowing an old image

Each disk saves a stamp that keeps rising, and the catalog records it. A disk that registers with a lower stamp is an old image: its frames count in a seal, and its denial doesn't ([S10](../docs/recovery.md#knowing-an-old-image)).

## The problem

[L29](bugs/L29-a-seal-from-one-old-image.md) and [L55](bugs/L55-two-old-images-and-an-erased-log.md) were left open with proofs that an old image can't be told from a disk that lost power. The proofs hold only for an image from the last moment.
In the simulator, an image from an hour before a lease existed sealed that lease short, with no alarm. A rollback shows only to somebody outside it who has saved something later.

## What to compare

| Option | Outcome |
|---|---|
| Inode numbers, file systems' UUIDs or a VM's generation id | Not built. A volume's snapshot can keep all three |
| The log position that a server saves for S19, recorded every 30 s and copied into each grant | The first prototype. It knew only images from before the grant. The position rises only with activity, so an idle cluster wasn't covered. And a server reports its newest disk's position, so one sound disk hid an old image beside it |
| The same, with servers saving every position | It gave false alarms for lost history, since a saved position is also evidence against the coordinators |
| A plain counter on each disk | Not built. An image that is put to use counts on from where it was, and reaches the real disk's value. The catalog then can't tell when the real disk is back |
| **The log index of a heartbeat reply, and a count, in a file of its own** | Chosen. An image that was found at entry N has only stamps below the expected one, or from N on. So a stamp in between is the real disk's. The count keeps the stamp rising while the log is still |

## What else it took

- **A restarted server answered the fence before it registered.** A seal could then be made from an image before the catalog had seen its stamp. A disk now refuses a fence and an examination until its process has registered it.
- **A registration can arrive late,** with a stamp that the same process has since raised. So a disk is checked only when it comes to another process.
- **The second seal (S13) believed old images too.** The marks are therefore kept beside the grant and not in it, until the seal is final.
- **A copy of a lease may have been made from the image,** so beside an old image no copy's denial counts.
- **Two slots, written in turn,** would have been the usual way to survive a torn write. But rot in the newer slot would then make a sound disk look old. Both copies are written each time instead.
- **The watchdog isn't told of the stamp's writes.** By reading, one that returned each second would have hidden a commit group that was stuck.
- **The real disk looked old.** An image from the last moment passes for the disk, and raises the stamp. When the real disk came back, it had the lower stamp, and two existing stories waited for an operator. So a lease is judged by the stamp that was recorded when its own process left the disk.
- **Stamps starved a very slow disk.** In a story whose drives write 32 KiB a second, last copies were rescued too late. A disk now rests 15 times as long as a stamp took to write, up to 15 s.
- **An operator needs a way out.** A trim also destroys all that comes before the lease, so `repair give-up` now ends a lease where its images end.

The catalog also records each disk's mount point, so that a bare mount point leaves the real disk absent and not destroyed. The check of `/etc/fstab` stays. A cluster at level 0 has nothing else,
and only that check keeps a server from making a disk on its root file system.

## The window

A stamp is saved after one heartbeat and reported by the next, and heartbeats are 0.75 to 1.25 s apart. Its batch then waits up to 0.25 s. So an image of a disk that has a lease is known once it is 2.75 s old, plus a write and a commit.
A disk whose writes take over 60 ms has a longer window. An idle disk is stamped every 30 s. `hidden_losses/old_images.rs` has stories at 0 s, 3 s and 35 s.

## Cost

These figures are computed, and weren't measured. A disk with a lease makes one more durable write of 8 KiB a second, which no append waits for. On a spinning disk that is about 1% of its time.
A stamp takes about 9 bytes of the log. With 48,000 disks, of which 3,000 have leases, that is 4,600 stamps or 41 kB a second, in four entries.
