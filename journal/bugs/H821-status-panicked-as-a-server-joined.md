# H821: A coordinator panicked while its cluster was starting

- **Found by** the lab's `one-slow-small-records`, once, on a busy machine. `Catalog::disk` was given a number that it lacked.
- **Cause,** by reading. The alarm for absent disks took them from the registry, which may be newer than the catalog that `status` has copied.
- **Fix.** It takes them from that catalog, at no cost.
- **Test.** There is none, and the panic hasn't been reproduced.
