import itertools

import pytest
import running_order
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


def pytest_collection_modifyitems(items):
    places = running_order.places([item.nodeid for item in items])
    items.sort(key=lambda item: places[item.nodeid])


def pytest_configure(config):
    if not hasattr(config, "workerinput"):
        config.pluginmanager.register(PromptFailures(config))


class PromptFailures:
    """Names each failure as it happens. pytest itself names them only at the end."""

    def __init__(self, config):
        self.config = config

    def pytest_runtest_logreport(self, report):
        if report.failed:
            terminal = self.config.pluginmanager.get_plugin("terminalreporter")
            terminal.write(f"\nFAILED in {report.when}: {report.nodeid}\n", flush=True)
