# Three reports of the lab that suggested a loss

## "Whole only on {}", with no disk harmed

An independent run of the lab on slow disks ended with chunks that were whole on one server or none. Later CI refused `heavy::repair_on_slow_disks`, with one chunk on two.

The lab ends by freezing the servers, and counts the replicas that are at their chunks' versions. It allowed for a lease that was frozen before its seal, but not for one that was frozen just after it.
A failover's seal raises the version at once, and the replicas take that version some time later.

The report didn't say why a replica didn't count, so it now does. The first guess was the hand-overs, which go on in a quiet cluster. That was wrong: four runs with about five a second at the freeze all passed.
The fifth run of the unchanged scenario, on a busy machine, failed with three such chunks. The host's disk had stalled while the lab read the files back, and three idle leases had failed over within a second, just before the freeze.
Each chunk was provisional, and was on all three servers of its lease, most of them still at the lease's version. The first two reports kept too little to show that this was their cause too, but they fit it.

The lab now waits for final seals, within the same five seconds. A lease that ends after that is judged as an open one, so each of its own three replicas must have every acknowledged record.
`a_lease_that_fails_over_during_the_check_is_judged_by_its_own_replicas` tests the rule. The product didn't change.

## Two servers of a lease die in a power cut, and a second cut follows

Files stayed unreadable, since a seal [waits for every disk](waiting-for-every-disk.md). `large/two-power-cuts` adds an operator who runs only the `server forget` that the alarm prints.
Both of two runs gave back all 32,923 acknowledged records, each on three disks. The suite now runs it.

## 7,092 lost records among 50,000 writers

Only six of [those reports](fifty-thousand-clients.md#the-ten-minute-run) were explained, and the run that checked clean had a twentieth as many moves of leases.
`large/many-moves` has 3,000 secured writers on one machine, with the same three faults, and no retention, so that every record is judged. One run had 2,146 moves in 105 s. All 327,377 acknowledged records were read back, and no chunk had two primaries.
The machine was overloaded, and the longest append took 8.3 s, against a limit of 2 s. Its moves are mostly rotations of leases with two writers each, whereas the large run moved busy leases.
