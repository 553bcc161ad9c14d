"""The parts of test_every_reader.py: the files and their writers, the readers, and the judge."""
