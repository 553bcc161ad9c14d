# Sizes of directories, and quotas on bytes

## The problem

An operator couldn't see which team took the space without walking its files, and [one token could fill every disk](bugs/X08-a-token-fills-the-disks.md).

## What was built

The catalog keeps a derived size for every file and directory. A command marks the files whose chunks it changes, and at its end each is counted again, and the difference is added to the directories above it.
Marking, and not counting at each row, keeps a report of thousands of chunks to one walk up the tree. A property test compares every size with a walk, and the tests of snapshots show that a restored catalog derives the same sizes.

The catalog refuses a grant for a file that is over a quota. When a heartbeat reports progress on such a file, the leader hands that lease over, and it gets no successor.

## The options that lost

- **A sweep of the leases of each token that is over.** The catalog has no index from a token to its files' leases, and a quiet lease does no harm. The heartbeat already names exactly the leases that are growing.
- **Charging the trash to its old directory by id.** That directory may itself be removed and purged first, so its entries would need a new parent. The trash already keeps each entry's path, so its bytes are added under a hash of each prefix of that path. The price is that the trash doesn't follow a renamed directory.
- **Leaving snapshots out.** A tenant with `admin` on its own directory could then take a snapshot, trim, and go on without limit.
- **Taking the capacity from the leader's heartbeats.** Just after an election, few disks have reported, so half of the capacity would be tiny and honest appenders would fail. The leader logs the capacity instead, and lowers it only when every disk has reported.
- **Letting appenders wait, as they do when the cluster is full.** A user would see nothing for a minute. A quota is somebody's decision, and it doesn't pass by itself, so it fails at once.
- **`Invalid`, as the quota on chunks gives.** The gateway turns that into 400, on which shippers drop their records.

## What an independent check found

The admin of a directory could remove it and make it again, and so shed its quota. Moving or removing a path that has a quota now needs the right that setting one does.
