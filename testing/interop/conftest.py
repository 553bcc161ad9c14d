import itertools

import pytest
from harness import Cluster

_numbers = itertools.count()


@pytest.fixture(scope="session")
def cluster():
    """Shared by the tests that do it no harm."""
    with Cluster.start() as cluster:
        yield cluster


@pytest.fixture
def doomed():
    """A cluster for one test alone."""
    with Cluster.start() as cluster:
        yield cluster


@pytest.fixture
def path():
    return f"/tests/file{next(_numbers)}"
