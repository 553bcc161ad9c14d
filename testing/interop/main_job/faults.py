"""The faults. Each strikes the nodes that matter at that moment, and is undone when its block ends."""

import contextlib
import random
import time
from collections.abc import Callable
from typing import NamedTuple

from harness import eventually
from operating import Operator

from .workload import Workload


class Fault(NamedTuple):
    name: str
    strike: Callable[..., contextlib.AbstractContextManager[None]]
    victims: Callable[[], list[str]]
    lasts_s: float = 3

    def run(self) -> None:
        victims = self.victims()
        print(time.strftime("%X"), self.name, *victims, flush=True)
        with self.strike(*victims):
            time.sleep(self.lasts_s)


def one_round(operator: Operator, workload: Workload, rng: random.Random) -> list[Fault]:
    """Every fault once, in a random order."""

    def replicas() -> list[str]:
        def look() -> list[str]:
            with contextlib.suppress(IndexError):
                return list(operator.cluster.replicas(rng.choice(workload.paths[:3])))
            return []

        return list(eventually("a busy file has a lease", look))

    def leader() -> list[str]:
        return [eventually("there is a leader", lambda: operator.json("status").get("leader"))]

    def rack() -> list[str]:
        name = operator.node(replicas()[0])["rack"]
        return [addr for addr in operator.servers if operator.node(addr)["rack"] == name]

    def gateway() -> list[str]:
        return list(operator.cluster.addrs_of("gateway"))

    kill, pause = operator.dead, operator.cluster.paused
    faults = [
        Fault("kill a primary", kill, lambda: replicas()[:1]),
        Fault("pause a primary", pause, lambda: replicas()[:1]),
        Fault("pause a secondary", pause, lambda: replicas()[-1:]),
        Fault("kill the leader and a secondary", kill, lambda: leader() + replicas()[-1:]),
        Fault("pause the leader", pause, leader),
        Fault("kill the gateway", kill, gateway),
        Fault("pause the gateway and a primary", pause, lambda: gateway() + replicas()[:1]),
        Fault("kill a rack", kill, rack, lasts_s=15),
    ]
    rng.shuffle(faults)
    return faults
