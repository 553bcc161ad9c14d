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


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item, call):
    """A test that is marked `known_bug` must fail, in its body and with the given words. Anything else is a failure."""
    report = yield
    case = item.callspec.id if hasattr(item, "callspec") else None
    marks = [mark for mark in item.iter_markers("known_bug") if mark.kwargs.get("case", case) == case]
    if marks and call.when == "call":
        bug, words = marks[0].args
        if report.passed:
            report.outcome, report.longrepr = "failed", f"known bug {bug} no longer shows here: remove the mark"
        elif report.failed and words in str(call.excinfo.value):
            report.outcome, report.wasxfail = "skipped", f"known bug {bug}"
    return report
