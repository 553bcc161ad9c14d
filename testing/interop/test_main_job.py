"""A small run of run_main_job.py, on a made-up log."""

import gzip

import pytest
from main_job.readers import KINDS
from main_job.run import run
from main_job.workload import Ledger, Workload

pytestmark = pytest.mark.filterwarnings("ignore::tallyfs.WideFileWarning")


@pytest.fixture
def workload(tmp_path):
    (tmp_path / "access.log").write_text("".join(f'10.0.0.{n % 256} "GET /item/{n} HTTP/1.1" 200\n' for n in range(1000)))
    (tmp_path / "pages.warc.gz").write_bytes(gzip.compress(b"".join(b"WARC/1.0\r\n" + b"<p>\n" * 4**n for n in range(7))))
    return Workload(tmp_path, writers=300, files=10, records_per_s=500, seed=1)


def test_every_reader_gets_every_record_once_and_in_order_through_faults_and_retention(workload):
    outcomes = {it.name: it for it in run(workload, rounds=1)}
    assert {name: it.problems[:3] for name, it in outcomes.items() if it.problems} == {}
    written = sum(it.records for name, it in outcomes.items() if name.startswith("writers"))
    assert written > 10_000
    assert [outcomes[kind.__name__].records for kind in KINDS] == [written for _ in KINDS]


@pytest.mark.parametrize(
    ("seqs", "tail", "words"),
    [
        ([0, 2], b"", "record 2 came where 1 was due"),
        ([0, 1, 1, 2], b"", "record 1 came where 2 was due"),
        ([1, 0, 2], b"", "record 1 came where 0 was due"),
        ([0, 1], b"", "2 of 3 records came"),
        ([0, 1, 2], b"x", "record 0 is torn"),
    ],
)
def test_the_ledger_catches_planted_faults(workload, seqs, tail, words):
    ledger = Ledger("reader", workload)
    for seq in seqs:
        ledger.take(workload.topic_of[0], workload.record(0, seq) + tail)
    assert words in ledger.close([3] + [0] * 299).problems[0]
