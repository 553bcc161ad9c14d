"""The faults of a random run, for a probe that brings its own clients."""
import random
import types

from cluster import until
from faults import Faults


class ProbeFaults(Faults):
    """The probe must be appending to each of FILES. The run's seed picks the faults."""
    FILES = ["/hot", "/wide", "/big"]

    def __init__(self, p, cluster):
        super().__init__(cluster, types.SimpleNamespace(FILES=self.FILES), random.Random(f"{p.name} {p.seed}"))
        self.p = p

    def recover(self, condition):
        ok = until(condition, 90, 0.3)
        why = ok or [self.c.cli(*args).out.decode()[-400:] for args in (["status"], ["repair", "status"], ["fsck"])]
        self.p.expect(67, ok, f"the cluster isn't whole 90 s after the fault `{self.name}`: {why}")
        return ok

    def goes_on(self, during):
        """The probe judges its own clients' progress."""
