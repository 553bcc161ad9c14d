"""The faults. No more than two chunkservers or two coordinators lose data before the cluster is whole again."""

import os
import random
import signal
import time

from clients import FILES
from cluster import exchange, wait_until

PAST_LEASE = 13
RECOVERY = 90
DAMAGE = ["wipe", "old_image", "flip", "truncate", "unlink"]


class Faults:
    def __init__(self, cluster, note, seed, only=None):
        self.cluster, self.note, self.rng = cluster, note, random.Random(seed)
        self.has_changed_disks = False
        self.menu = [self.kill, self.terminate, self.pause_short, self.pause_long, self.damage_two,
                     self.kill_three_damage_two, self.damage_coordinators, self.kill_all, self.kill_all_and_damage,
                     self.damage_behind_pause, self.cascade, self.drain, self.damage_running, self.swap_disks,
                     self.lose_witness, self.former_disks]
        if cluster.isolated:
            self.menu += [self.isolate, self.isolate_lease, self.split, self.one_way, self.hide_primary]
        self.menu = [fault for fault in self.menu if not only or fault.__name__ in only]

    def run(self, seconds):
        end, deck = time.monotonic() + seconds, []
        while time.monotonic() < end:
            time.sleep(1.5)
            deck = deck or self.rng.sample(self.menu, len(self.menu))
            fault = deck.pop()
            path = self.rng.choice(FILES[:1] + FILES[:2])
            holders, leader = self.cluster.holders(path), self.cluster.leader()
            self.note("fault", name=fault.__name__, path=path, holders=[n.name for n in holders], leader=leader.name)
            self.damaged = False
            fault(holders, leader)
            self.cluster.block([])
            self.cluster.start_all()
            if not self.recover(fault.__name__, thorough=self.damaged):
                return

    def recover(self, after, thorough):
        def recovered():
            for node in self.cluster.nodes:
                if node.died():
                    self.note("stuck", why=f"{node.name} exited by itself with {node.process.returncode} after {after}")
                    node.stop()
                    node.start()
                # As the alarm says. The judge shows that no acknowledged record was only in such a file.
                for late in node.dir.glob("**/quarantine/late_*") if self.has_changed_disks else []:
                    late.unlink()
            return self.cluster.whole() if thorough else self.cluster.healthy()

        if wait_until(recovered, RECOVERY):
            return True
        report = [self.cluster.query(*args) for args in (["status"], ["member", "list"], ["repair", "status"], ["fsck"])]
        self.note("stuck", why=f"not whole {RECOVERY} s after {after}: {report}")
        return False

    def hold(self, shortest=0.2, longest=3):
        time.sleep(self.rng.uniform(shortest, longest))

    def some(self, holders, leader):
        """The primary or the leader, and up to two more nodes."""
        first = self.rng.choice([holders[0], holders[0], leader])
        return [first] + self.rng.sample([n for n in self.cluster.nodes if n is not first], self.rng.randint(0, 2))

    def with_peer(self, leader):
        return [leader, self.rng.choice([n for n in self.cluster.coordinators if n is not leader])][
            :len(self.cluster.coordinators) // 2]

    def crash(self, nodes, victims=()):
        """Kills the nodes at one moment, and spoils the victims' disks."""
        plan = [(node, self.rng.choice(DAMAGE + ["old_image"])) for node in victims]
        for node, how in plan:
            if how == "old_image":
                node.take_image()
        if plan:
            self.hold(0.5, 2)
        for node in nodes:
            node.pause()
        for node in nodes:
            node.stop()
        for node, how in plan:
            self.spoil(node, how)

    def spoil(self, node, how):
        self.damaged = True
        self.note("damage", node=node.name, how=how)
        if how == "wipe":
            return node.wipe()
        if how == "former_disk":
            self.has_changed_disks = True
            return node.change_disk()
        if how == "old_image":
            return node.restore_image()
        for file in node.data_files()[:6]:
            position = int(self.rng.random() * file.stat().st_size)
            if how == "truncate":
                os.truncate(file, position)
            elif how == "unlink":
                file.unlink()
            else:
                data = bytearray(file.read_bytes())
                data[position] ^= 0x10
                file.write_bytes(data)

    def freeze(self, nodes, shortest, longest):
        for node in nodes:
            node.pause()
        self.hold(shortest, longest)
        for node in nodes:
            node.resume()

    def cut(self, side):
        rest = [n for n in self.cluster.nodes if n not in side and n is not self.cluster.gateway]
        self.cluster.block([pair for a in side for b in rest for pair in ((a, b), (b, a))])

    def kill(self, holders, leader):
        self.crash(self.some(holders, leader))
        self.hold()

    def terminate(self, holders, leader):
        for node in self.some(holders, leader):
            node.stop(signal.SIGTERM)

    def pause_short(self, holders, leader):
        self.freeze(self.some(holders, leader), 0.3, 2.5)

    def pause_long(self, holders, leader):
        self.freeze(self.rng.choice([holders, holders[:1], holders + [leader]]), PAST_LEASE, PAST_LEASE + 1)

    def damage_two(self, holders, _leader):
        victims = self.rng.sample(holders, 2)
        self.crash(victims, victims)

    def kill_three_damage_two(self, holders, _leader):
        """The spoilt disks come back first, and have time to give a wrong answer."""
        victims = self.rng.sample(holders, 2)
        self.crash(holders, victims)
        for node in victims:
            node.start()
        self.hold(2, 5)

    def damage_behind_pause(self, holders, _leader):
        """The only good copy is on a server that says nothing for a while."""
        good, *victims = self.rng.sample(holders, 3)
        self.crash(victims, victims)
        good.pause()
        for node in victims:
            node.start()
        self.hold(2, 6)
        self.rng.choice([good.resume, good.stop])()

    def damage_running(self, holders, _leader):
        """Two servers' files go bad underneath them, so the only live witnesses have nothing to back their word."""
        good, *victims = self.rng.sample(holders, 3)
        for node in victims:
            node.pause()
        good.stop()
        for node in victims:
            self.spoil(node, self.rng.choice(["flip", "truncate", "unlink"]))
        for node in victims:
            node.resume()
        self.hold(1, 6)

    def lose_witness(self, holders, leader):
        """The lease is sealed on one server's word, and that server's disk is lost before it can be copied (S13)."""
        witness, second, _ = self.rng.choice([holders, holders, holders[::-1]])
        others = [n for n in self.cluster.servers if n is not witness]
        for node in others:
            node.pause()
        self.hold(1, 4)
        self.crash([witness] + self.rng.choice([[], holders, [leader]]))
        self.spoil(witness, "wipe")
        if self.rng.random() < 0.5:
            second.stop()
            self.spoil(second, self.rng.choice(["wipe", "flip", "truncate"]))
        self.cluster.start_all()
        for node in others:
            node.resume()

    def former_disks(self, holders, leader):
        """Disks that were long since replaced come back, with their old identities."""
        victims = self.rng.sample(holders, 2) + self.with_peer(leader)
        self.crash(self.rng.choice([victims, self.cluster.nodes]))
        for node in victims:
            self.spoil(node, "former_disk")

    def swap_disks(self, holders, _leader):
        """Two servers come back with each other's disks."""
        a, b = holders[0], self.rng.choice([n for n in self.cluster.servers if n is not holders[0]])
        self.crash([a, b])
        exchange(a.dir, b.dir)
        self.damaged = True

    def damage_coordinators(self, holders, leader):
        victims = self.with_peer(leader)
        self.crash(victims + holders[:1], victims)

    def kill_all(self, _holders, _leader):
        self.crash(self.cluster.nodes)
        self.hold()

    def kill_all_and_damage(self, holders, leader):
        victims = self.rng.sample(holders, 2) + self.with_peer(leader)
        self.crash(self.cluster.nodes, victims)
        for node in victims + self.rng.sample(self.cluster.nodes, len(self.cluster.nodes)):
            node.start()
            self.hold(0, 0.4)

    def cascade(self, holders, leader):
        """Each new primary is killed as soon as it is found, and sometimes the leader with it."""
        for _ in range(5):
            self.crash([holders[0]] + [leader] * (self.rng.random() < 0.3))
            self.hold(0, 0.4)
            self.cluster.start_all()
            holders, leader = self.cluster.holders(FILES[0]), self.cluster.leader()

    def drain(self, holders, _leader):
        """A drained server is needed for nothing, so it and two more may be wiped."""
        drained = holders[0]
        try:
            if self.cluster.run("server", "drain", drained.addr).returncode == 0:
                others = self.rng.sample([n for n in self.cluster.servers if n is not drained], 2)
                self.crash([drained] + others)
                for node in [drained] + others:
                    self.spoil(node, "wipe")
                self.cluster.start_all()
        finally:
            self.cluster.run("server", "resume", drained.addr)

    def isolate(self, holders, leader):
        """Clients still reach both sides, here and in the next two."""
        self.cut([self.rng.choice([holders[0], holders[0], leader])])
        self.hold(2, 6)

    def isolate_lease(self, holders, _leader):
        self.cut(holders)
        self.hold(PAST_LEASE + 2, PAST_LEASE + 4)

    def split(self, holders, leader):
        self.cut(holders[:self.rng.randint(1, 3)] + self.with_peer(leader))
        self.hold(4, PAST_LEASE + 2)

    def one_way(self, _holders, _leader):
        nodes = self.cluster.nodes
        self.cluster.block([(a, b) for a in nodes for b in nodes if self.rng.random() < 0.25])
        self.hold(3, 8)

    def hide_primary(self, holders, _leader):
        self.cluster.block([(None, holders[0])])
        self.hold(2, 5)
