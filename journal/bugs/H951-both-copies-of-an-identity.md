# H951: Rot in both copies of a disk's identity stopped its server, with bad advice

## How it showed

It was on the list of known issues at `4f0e3ecb`, with no record of who found it. A server whose only disk has no sound copy in `identity` exits. One with other disks [carries on without it](H312-one-disk-stopped-its-server.md).

## Why refusing is right

Only that file says which cluster the disk belongs to, its format, and the newest position in the coordinators' log that it has witnessed.

- Under a guessed cluster, a wrong `--cluster` would have another cluster's replicas collected as orphans.
- With its old id and no position, the disk would vouch for coordinators that have lost history (S19), and take a late order to delete (S20).
- Formatting it anew would destroy replicas that may be last copies.

A server with no disk has nothing to serve, so its exit costs no more than a dead disk does. Piecing one record together from two damaged ones wasn't built, since it would help only where the rot is a few bytes in different places.

## What was wrong

The error said "restore it, or empty its directory". An older identity has an older position, and emptying can destroy a last copy. If both copies were in bad sectors, the error gave no advice at all.

## Fix

Both errors now say to move the directory's contents elsewhere, start the server, and keep them until the cluster is healthy. `tallyfs inspect` reads a replica with no identity.
On three real servers, following that advice gave a healthy cluster with every record, and `inspect` printed the records that had been moved.

## Test

`a_disk_with_no_sound_identity_is_refused_with_advice_that_works`, among the store's tests. It also checks that the refusal changes no file.

## Cost

None. If the rot is in the first copy's format number and the second copy is bad too, the error still asks for a newer program, since a later format may lay the record out otherwise.
