#!/usr/bin/env python3
"""Prints the first N of the cores that this process may use, and then the others, as two lists for `taskset`."""

import os
import sys

cores = sorted(os.sched_getaffinity(0))
if not (sys.argv[1].isdigit() and 0 < int(sys.argv[1]) < len(cores)):
    sys.exit(f"--cluster-cores must be above 0, and leave the load some of these {len(cores)} cores")
first = int(sys.argv[1])
print(*(",".join(map(str, part)) for part in (cores[:first], cores[first:])))
