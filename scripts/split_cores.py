#!/usr/bin/env python3
"""Prints the first N of the cores that this process may use, and then the others, as two lists for `taskset`."""

import os
import sys


def split_cores(cluster_count: int) -> tuple[list[int], list[int]]:
    """Returns the cluster's cores and the load's. With a count of 0, they share them all."""
    cores = sorted(os.sched_getaffinity(0))
    if not 0 <= cluster_count < len(cores):
        sys.exit(f"--cluster-cores must leave the load some of these {len(cores)} cores, or be 0 to share them all")
    return cores[:cluster_count] or cores, cores[cluster_count:]


if __name__ == "__main__":
    if not sys.argv[1].isdecimal():
        sys.exit("--cluster-cores takes a whole number")
    print(*(",".join(map(str, part)) for part in split_cores(int(sys.argv[1]))))
