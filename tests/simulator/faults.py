"""What goes wrong. Each fault is a generator that does harm, yields how long for, and undoes it."""

import shutil
from collections import Counter

from tests.simulator.edits import edited
from tests.simulator.neighbour import Neighbour

_PATIENCE_SECONDS = 20


class Faults:
    def __init__(self, world, only=()):
        self._world, self._random = world, world.random
        self.active = 0
        self.counts = Counter()
        self.rot_unnoticed = False  # Nothing reads a running node's disk unless it is needed.
        self._busy = set()
        everything = [getattr(self, name) for name in dir(self) if name.startswith("fault_")]
        self._menu = self._random.sample(everything, self._random.randint(1, len(everything)))
        if only:
            self._menu = [getattr(self, f"fault_{name}") for name in only]

    def begin(self, seconds):
        count = self._random.choice([1, 3, 8, 20]) + len(self._world.nodes) // 50
        for _ in range(count):
            self.active += 1
            fault = self._random.choice(self._menu)
            moment = seconds * self._random.random() ** 3
            self._world.clock.after(moment, lambda fault=fault: self._start(fault))

    def _start(self, fault):
        name = self._random.choice(list(self._world.nodes))
        if name in self._busy:
            self.active -= 1
            return
        self._busy.add(name)
        self.counts[fault.__name__.removeprefix("fault_")] += 1
        self._step(fault(name), name)

    def _step(self, steps, name):
        seconds = next(steps, None)
        if seconds is None:
            self._busy.remove(name)
            self.active -= 1
        else:
            self._world.clock.after(seconds, lambda: self._step(steps, name))

    def _spell(self):
        return self._random.choice([0.01, 0.5, 3, 8, 15]) * self._random.random()

    def _outage(self, name, harm=None, silently=False):
        world = self._world
        world.nodes[name].kill(silently)
        if harm:
            with world.damaging(world.drives[name]):
                harm(world.drives[name])
        yield self._spell()
        world.start_node(name)

    def _damage(self, name, harm):
        yield from self._outage(name, harm, silently=self._random.random() < 0.5)

    def _cut(self, *links):
        self._world.cuts.update(links)
        yield self._spell()
        self._world.cuts -= Counter(links)

    def _alone(self, name, steps):
        """A fault that is judged by how the job copes, so that no other may strike meanwhile."""
        world = self._world
        if self._busy == {name} and world.run.alive and not (world.run.finished or world.neighbour):
            self._busy.update(world.nodes)
            yield from steps
            self._busy.intersection_update({name})

    def _swap_records(self, records, attempts):
        """The heads have other records until their owner, after some tries, restores the latest."""
        world, store = self._world, self._world.heads.store
        latest, store.data, world.heads.are_old = store.data, records, True
        yield 0 if attempts else self._spell()
        for _ in range(attempts):
            world.run.kill()
            world.start_run()
            yield 3
            assert not world.run.alive, "a job went on from records that are out of date"
            shutil.rmtree(world.folder / world.run.name)  # Its epoch will be given out again.
        world.run.kill()
        store.data, world.heads.are_old = latest, False
        for _ in range(attempts + 1):  # Until its epoch is past those that the nodes have seen.
            if not world.run.alive:
                world.start_run()
                yield 1

    def _go_back_in_time(self):
        world = self._world
        yield 0.3 * self._random.random()
        old, extents = dict(world.heads.store.data), set(world.checker.live)
        yield self._random.choice([0.05, 0.5, 2])
        has_moved_on = not extents.issuperset(world.checker.live)
        yield 0.5
        if has_moved_on and world.run.alive:
            self.counts["records_lost"] += 1
            yield from self._swap_records(old, self._random.randint(1, 3))

    def _part_from_peers(self, name):
        world, checker = self._world, self._world.checker
        spare = all(checker.copies(extent) >= 2 for extent in checker.live.values())
        judged = spare and len(world.nodes) > 2 and not self.rot_unnoticed
        links = [link for other in world.nodes for link in ((name, other), (other, name))]
        world.cuts.update(links)
        executed = None
        for _ in range(3):
            if judged and world.run.alive and not (world.run.finished or checker.data_destroyed):
                assert world.run.master.commits.executed != executed, "one node holds the job up"
            executed = world.run.master.commits.executed
            yield _PATIENCE_SECONDS
        world.cuts -= Counter(links)

    def fault_old_records(self, name):
        yield from self._alone(name, self._go_back_in_time())

    def fault_empty_records(self, name):
        yield from self._alone(name, self._swap_records({}, 0))

    def fault_long_cut_from_peers(self, name):
        yield from self._alone(name, self._part_from_peers(name))

    def fault_flipped_mark(self, name):
        yield from self._damage(name, lambda drive: drive.flip_marks(self._random))

    def fault_store_limit(self, name):
        world, drive = self._world, self._world.drives[name]
        world.nodes[name].kill()
        drive.limit = self._random.choice([20_000, 100_000, 400_000])
        drive.most = max(drive.limit, drive.used())
        world.start_node(name)
        yield self._spell()
        drive.limit = 0

    def fault_kill_node(self, name):
        yield from self._outage(name)

    def fault_power_loss(self, name):
        yield from self._outage(name, lambda drive: drive.lose_power(self._random), silently=True)

    def fault_blackout(self, name):
        world = self._world
        names = [other for other in world.nodes if other == name or other not in self._busy]
        self._busy.update(names)
        world.run.kill(silently=True)
        for other in names:
            world.nodes[other].kill(silently=True)
            world.drives[other].lose_power(self._random)
        yield self._spell()
        for other in names:
            world.start_node(other)
        self._busy.difference_update(set(names) - {name})
        world.start_run()

    def fault_empty_disk(self, name):
        yield from self._damage(name, lambda drive: drive.restore({}))

    def fault_old_disk(self, name):
        snapshot = self._world.drives[name].snapshot()
        yield self._spell()
        yield from self._damage(name, lambda drive: drive.restore(snapshot))

    def fault_all_disks_old(self, name):
        world = self._world
        snapshots = {other: drive.snapshot() for other, drive in world.drives.items()}
        yield self._spell()
        for other in [other for other in world.nodes if other == name or other not in self._busy]:
            world.nodes[other].kill()
            with world.damaging(world.drives[other]):
                world.drives[other].restore(snapshots[other])
            world.start_node(other)

    def fault_corrupt_disk(self, name):
        yield from self._damage(name, lambda drive: drive.corrupt(self._random))

    def fault_rot(self, name):
        self.rot_unnoticed = True
        with self._world.damaging(self._world.drives[name], running=True):
            self._world.drives[name].corrupt(self._random)
        yield 0

    def fault_full_disk(self, name):
        self._world.drives[name].full = True
        yield self._spell()
        self._world.drives[name].full = False

    def fault_pause_node(self, name):
        node = self._world.nodes[name]
        node.paused = True
        yield self._spell()
        node.resume()

    def fault_slow_node(self, name):
        self._world.slow[name] += 1
        yield self._spell()
        self._world.slow[name] -= 1

    def fault_slow_tasks(self, name):
        self._world.drags[name] = self._random.choice([2, 10, 100])
        yield self._spell()
        del self._world.drags[name]
        yield max(0, self._world.dragged_until - self._world.clock.now)  # Those stay slow.

    def fault_drain(self, name):
        world = self._world
        world.drain(name)
        yield 3 + self._spell()
        yield from self._outage(name)

    def fault_kill_worker(self, name):
        for pool in self._world.nodes[name].pools:
            for unit in list(pool.running)[:1]:
                pool.murder(unit)
        yield 0

    def fault_isolate(self, name):
        yield from self._cut((name, "*"), ("*", name))

    def fault_one_way(self, name):
        yield from self._cut(self._random.choice([(name, "*"), ("*", name)]))

    def fault_cut_from_peers(self, name):
        yield from self._cut(*((name, other) for other in self._world.nodes))

    def fault_cut_from_master(self, name):
        yield from self._cut((name, self._world.run.name))

    def fault_heads_down(self, name):
        self._world.heads.down = True
        yield self._spell()
        self._world.heads.down = False

    def fault_kill_master(self, name):
        self._world.run.kill(silently=self._random.random() < 0.5)
        yield self._spell()
        self._world.start_run()

    def fault_interrupt(self, name):
        self._world.run.interrupt()
        yield self._spell()
        self._world.start_run()

    def fault_pause_master(self, name):
        run = self._world.run
        run.paused = True
        yield self._spell()
        run.resume()

    def fault_lose_disks_behind_the_master(self, name):
        """The master wakes with a batch in its hand, or with old news in its sockets."""
        world, run = self._world, self._world.run
        world.heads.down = self._random.random() < 0.5
        yield 0.2 * self._random.random()
        run.paused = True
        yield 0.1
        world.heads.down = False
        for other in list(world.nodes)[:4]:
            if other == name or other not in self._busy:
                self._busy.add(other)
                yield from self._damage(other, lambda drive: drive.restore({}))
                self._busy.difference_update({other} - {name})
                yield 4
        run.resume()

    def fault_zombie_master(self, name):
        old = self._world.run
        old.paused = True
        self._world.start_run()
        yield self._spell() / 4
        old.resume()

    def fault_second_job(self, name):
        world = self._world
        world.neighbour = world.neighbour or Neighbour(world)
        yield 0

    def fault_odd_grants(self, name):
        """The last stays in force, though it may name no node, or only one that is gone."""
        world, random = self._world, self._random
        for _ in range(random.randint(1, 5)):
            names = [*world.nodes, "gone"]
            names = random.sample(names, random.randint(0, min(len(names), 4)))
            claims = {other: random.choice([0.1, 1, world.cores]) for other in names}
            run = (world.neighbour if world.neighbour and random.random() < 0.5 else world).run
            run.do(lambda run=run, claims=claims: run.take_grant(claims))
            yield self._spell() / 4

    def fault_edit_script(self, name):
        world = self._world
        world.run.kill()
        world.program, world.checker.edited = edited(world.program, self._random), True
        world.start_run()
        yield 0
