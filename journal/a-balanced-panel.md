# A balanced panel of witnesses

**A change needs a majority of the panel, except that a panel of six, or of nine in three racks, keeps three. A member that fails leaves the panel.**

## The problem

The check of the history must hear two witnesses of every change (S19). So if a change needs `w` of `n` members, changes do without `n - w` members, and the check without `w - 2`.
In 0.4.0, `w` was two or three whatever the panel's size. After a power cut, a cluster of four with one dead server served nothing, and nor did a cluster of seven with two.
Failed members also stayed on a panel that had nobody to replace them, so gradual losses counted as sudden ones.

## The counts

| Panel | Witnesses, 0.4.0 and now | Sudden deaths that changes survive | Dead members that the check survives |
|---|---|---|---|
| Four | 2, now 3 | 2, now 1 | 0, now 1 |
| Five or six | 3 | 2 or 3 | 1 |
| Seven | 3, now 4 | 4, now 3 | 1, now 2 |
| Eight, in four racks | 3, now 4 | 5, now 4 | 1, now 2 |
| Nine, in three racks | 3 | 6 | 1 |
| Nine, in five racks or more | 3 or 4, now 5 | 6 or 5, now 4 | 1 or 2, now 3 |

The count is lowered where the loss of one rack or two would leave three members or more, and fewer than a majority.
A panel in four racks has eight members. With nine, one rack has three, and no count lets the check do without that rack and changes without two.

A server on a coordinator's host is left off the panel if seven others work, and otherwise comes after the others of its rack. With fewer, the smaller panel would stop a cluster more often than two imaged machines would hide a change. Only equal host names or addresses show a shared machine.

## Changing the counts safely

The count is stored with the panel, in the field `spare_witnesses` of level 2. So there is no new format, and a leader of 0.4.0 applies the same count to changes, and a check that is at least as strict.
A catalog that has a committed entry which names a panel has every change that was confirmed under the earlier one.

But an old image may hold such an entry that was never committed, while the lost history went on under the old count. Its check would then hear too few. So the check now hears both the current panel and the previous one.
They are the same once the panel has been named a second time, which happens only after the first entry is committed and witnessed. A leader of 0.4.0 checks only the current panel, so it has this gap for any change of members.

Servers that die together are missed one at a time, and the old panel may already have witnessed the log's last entry. A leader could then name a smaller panel of dead servers, which the next check would wait for. So it first commits an entry, and has the old panel witness that.
For the same reason, no count is raised while any server has failed. Nine members in three racks need three witnesses, but the eight that are left once one is missed would need five.

## Options that lost

- **Four of six.** It was built, in the commit "Balance the panel of witnesses", and the next commit takes it out. With it, six servers restart without two. But appends stop when a lease's three servers die together, until one returns or is forgotten, and they go on today.
  About a hundred stories stop three servers of six at once. Six of the first 26 that we ran, all about witnesses, failed for want of them, and there was no time to run the rest. [H1450](bugs/H1450-a-power-cut-stopped-small-clusters.md) stays open for this.
- **Five of nine, in three racks.** It was in the same commit, and "Keep three witnesses in a panel of nine in three racks" takes it out. Nine servers then restart without a rack, but appends stop when two racks fail together, and `a_lease_leaves_its_only_rack_once_there_are_others` failed.
- **Both, for six.** Three members that confirm a change leave three that know nothing. If one of the first three goes back with the coordinators, every running node has the bytes of a power cut that killed two. So no rule has both without reopening [L210](bugs/L210-too-few-witnesses.md).
- **Counting the coordinators that are heard.** That reopens L210 too.
