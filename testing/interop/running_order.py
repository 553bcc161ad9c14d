"""The order in which the workers take the tests.

Long tests start early, so that none is left running alone at the end. They also take the most CPU, so they start one by one
among the others, and not all at once.
"""

from collections.abc import Sequence

# Each takes over a minute, and the longest come first. An entry is how its tests' ids begin.
LONG = (
    "test_kafka_matrix.py::test_clients_on_their_defaults",
    "test_blackbox.py::test_a_claim_of_the_documents_holds[snapshots]",
    "test_hostile_clients.py::test_a_tail_holds",
    "test_every_reader.py::test_each_reader_gives",
    "test_main_job.py::test_every_reader",
    "test_blackbox.py::test_a_history_of_load",
    "test_consumers.py::test_workers_that_are_killed",
    "test_kafka_clients.py::test_kafkas_own_tools",
    "test_spark.py",
    "test_kafka_clients.py::test_sparks_kafka_source",
)
# Each runs up to 16 nodes. Without root they also wait for each other.
LARGE = ("test_released_data.py",)
# These are many, and take about a second each.
SHORT = ("test_gateway.py", "test_gateway_http.py", "test_otlp.py", "test_python_interrupts.py", "test_stdout.py")


def places(ids: Sequence[str]) -> dict[str, float]:
    """When each test should start, as a fraction of the tests that are in no list."""

    def spread(tests: Sequence[str], begin: float, end: float) -> dict[str, float]:
        return {test: begin + (end - begin) * nth / len(tests) for nth, test in enumerate(tests)}

    def named_by(prefixes: Sequence[str]) -> list[str]:
        return [test for prefix in prefixes for test in ids if test.startswith(prefix)]

    listed = spread(named_by(LONG), 0, 0.4) | spread(named_by(LARGE), 0, 0.8) | spread(named_by(SHORT), 1, 2)
    return listed | spread([test for test in ids if test not in listed], 0, 1)
