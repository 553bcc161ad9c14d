"""The parts of run_main_job.py: the workload, its writers and readers, the faults, and the run that joins them."""
