"""The faults. Each is a function of a `Turn`, and has been undone by the time that it returns.

Several happen at once, within the failure model: each first claims what it will harm. A fault that
loses a node's disk claims "disks", and waits until all that is done has two copies again.
"""

import contextlib
import os
import random
import shutil
import signal
import socket
import threading
import time

import psutil

from tests.promises.testbed import Trouble, await_recovery, copy_disk, descendants, send

FAULTS = {}


class NotNow(Exception):
    """There is nothing to harm just now, so the fault is drawn again."""


def fault(weight, *needs):
    """Register a fault. It may need a "testbed", an "isolated" one, "etcd" or "power"."""

    def register(function):
        FAULTS[function.__name__] = function, weight, set(needs)
        return function

    return register


class Claims:
    """All that a fault asks for at once, first come first served."""

    def __init__(self):
        self._changed, self._queue = threading.Condition(), []

    @contextlib.contextmanager
    def hold(self, things):
        claim = list(things)

        def first():
            earlier = self._queue[: [id(one) for one in self._queue].index(id(claim))]
            return not any(thing in other for other in earlier for thing in claim)

        with self._changed:
            self._queue.append(claim)
            self._changed.wait_for(first)
        try:
            yield
        finally:
            with self._changed:
                self._queue = [one for one in self._queue if one is not claim]
                self._changed.notify_all()


class Turn(contextlib.ExitStack):
    """One fault's random draws and claims."""

    def __init__(self, name, seed, load, testbed, claims, longest):
        super().__init__()
        self.name, self.load, self.testbed = name, load, testbed
        self.random, self._claims, self._longest = random.Random(seed), claims, longest

    def claim(self, *things):
        """Call it once, and before `job` or `all_jobs`, so that there can be no deadlock."""
        self.enter_context(self._claims.hold(things))

    def pick(self, choices):
        if not choices:
            raise NotNow
        return self.random.choice(choices)

    def node(self, *others):
        node = self.pick(self.testbed.nodes)
        self.claim(node, *others)
        return node

    def head(self):
        self.claim(*self.testbed.heads)
        return self.pick(self.testbed.heads)

    def job(self):
        """Take a job whose script is running."""
        job = self.pick(self.load.jobs)
        if not job.lock.acquire(timeout=1):
            raise NotNow
        self.callback(job.lock.release)
        if job.over or job.run is None or job.run.harm or job.run.process.poll() is not None:
            raise NotNow
        return job

    def all_jobs(self):
        self.enter_context(self.load.admission)
        for job in self.load.jobs:
            self.enter_context(job.lock)
        return [job for job in self.load.jobs if job.run]

    def strike(self, target):
        self.load.history.note("fault", name=self.name, target=str(target))

    def linger(self):
        """Mostly for less time than it takes to be thought dead, and sometimes for more."""
        time.sleep(self._longest * self.random.random() ** 3)

    def pause(self, processes):
        send(processes, signal.SIGSTOP)
        self.linger()
        send(processes, signal.SIGCONT)

    def audit(self, job):
        testbed = self.testbed
        with testbed.disks_mounted:
            return job.ledger.audit([node.disk for node in testbed.nodes], testbed.lost_disks)

    def await_two_copies(self):
        for job in self.load.jobs:

            def repaired(job=job):
                unopened = job.ledger.id is None and not (job.run and job.run.has("sync"))
                return job.over or unopened or self.audit(job)

            await_recovery(repaired, f"two copies of all that {job.name} has done")


def script_of(job):
    return psutil.Process(job.run.process.pid)


def master_of(job):
    for child in descendants(script_of(job)):
        with contextlib.suppress(psutil.Error):
            if "tessel.master" in child.cmdline():
                return child
    raise NotNow


def stop_script(job, number=signal.SIGKILL):
    job.run.harm = job.run.harm or "killed"
    job.run.process.send_signal(number)
    await_recovery(lambda: job.run.process.poll() is not None, f"{job.name} to stop")


@fault(5)
def kill_script(turn):
    job = turn.job()
    turn.strike(job.name)
    stop_script(job)


@fault(2)
def interrupt_script(turn):
    job = turn.job()
    if not job.run.has("sync"):
        raise NotNow
    turn.strike(job.name)
    stop_script(job, turn.pick([signal.SIGINT, signal.SIGTERM]))


@fault(4)
def kill_master(turn):
    job = turn.job()
    master = master_of(job)
    turn.strike(job.name)
    job.run.harm = "master killed"
    send([master], signal.SIGKILL)
    ended = job.run.process.poll
    await_recovery(
        lambda: ended() is not None or job.run.has("gate"), "a script to miss its master"
    )
    stop_script(job)


@fault(2)
def pause_script(turn):
    job = turn.job()
    turn.strike(job.name)
    turn.pause([script_of(job)])


@fault(3)
def pause_master(turn):
    job = turn.job()
    master = master_of(job)
    turn.strike(job.name)
    turn.pause([master])


@fault(3)
def move_script(turn):
    job = turn.job()
    turn.strike(job.name)
    stop_script(job)
    job.move()


@fault(3)
def change_script_home(turn):
    job = turn.job()
    turn.strike(job.name)
    stop_script(job)
    turn.pick([job.change_home, job.return_home])()


@fault(1, "testbed")
def cancel_job(turn):
    turn.claim(*turn.testbed.heads, "network")
    job = turn.job()
    if not job.run.has("sync"):
        raise NotNow
    turn.testbed.await_ready(turn.testbed.heads)
    turn.strike(job.name)
    job.run.harm = "cancelled"
    cancel = turn.testbed.command("cancel", job.name)
    if cancel.returncode:
        raise Trouble(f"{job.name} could not be cancelled: {cancel.stderr}")
    ended = job.run.process.poll
    await_recovery(lambda: ended() is not None or job.run.has("gate"), "a cancelled script to end")
    stop_script(job)


@fault(4)
def overtake_script(turn):
    """Start a job again while its script is paused or still running. Then let the old one go on."""
    job = turn.job()
    old = job.run
    if not old.has("sync"):
        raise NotNow
    script, master = script_of(job), master_of(job)
    paused = turn.pick([[script, master], [script, master], [script], [master], []])
    turn.strike(f"{job.name}, {len(paused)} paused")
    send(paused, signal.SIGSTOP)
    old.harm = "overtaken"
    turn.pick([job.move, job.change_home, job.return_home, lambda: None])()
    job.start()
    new, patience = job.run, time.monotonic() + 10

    def taken_over():
        if time.monotonic() > patience:  # It may have been paused in the midst of moving a file.
            send(paused, signal.SIGCONT)
        return new.has("sync") or new.process.poll() is not None

    def wake():
        turn.linger()
        send(paused, signal.SIGCONT)
        old.end()

    try:
        await_recovery(taken_over, f"a new run of {job.name} to take over")
    finally:
        job.overtaken.append(threading.Thread(target=wake, daemon=True))
        job.overtaken[-1].start()


def _templates(turn):
    return descendants(turn.node().process, recursive=False)


def _worker(turn):
    return turn.pick([worker for one in _templates(turn) for worker in descendants(one)])


@fault(6, "testbed")
def kill_worker(turn):
    worker = _worker(turn)
    turn.strike(worker.pid)
    send([worker], signal.SIGKILL)


@fault(2, "testbed")
def pause_worker(turn):
    worker = _worker(turn)
    turn.strike(worker.pid)
    turn.pause([worker])


@fault(3, "testbed")
def kill_template(turn):
    template = turn.pick(_templates(turn))
    turn.strike(template.pid)
    send([template], signal.SIGKILL)


@fault(1, "testbed")
def pause_template(turn):
    template = turn.pick(_templates(turn))
    turn.strike(template.pid)
    turn.pause([template])


def _bounce(turn, members, harm=lambda: None):
    turn.strike(" ".join(member.name for member in members))
    for member in members:
        member.kill(alone=turn.random.random() < 0.5)
    harm()
    turn.linger()
    for member in members:
        member.start()


def _back_up(turn, member):
    """The copy is what the disk will be like when it comes back old."""
    if not member.old_disk.exists() or turn.random.random() < 0.3:
        shutil.rmtree(member.old_disk, ignore_errors=True)
        copy_disk(member.disk, member.old_disk)
        time.sleep(0.5)


@fault(8, "testbed")
def kill_node(turn):
    _bounce(turn, [turn.node()])


@fault(2, "testbed")
def kill_two_nodes(turn):
    nodes = turn.random.sample(turn.testbed.nodes, 2)
    turn.claim(*nodes)
    _bounce(turn, nodes)


@fault(5, "testbed")
def pause_node(turn):
    node = turn.node()
    turn.strike(node.name)
    turn.pause(turn.pick([node.family(), [node.process]]))


@fault(2, "testbed")
def slow_node(turn):
    """It runs for a twentieth of the time, and is never silent for long enough to be dropped."""
    node = turn.node()
    turn.strike(node.name)
    for _ in range(turn.random.randint(3, 20)):
        family = node.family()
        send(family, signal.SIGSTOP)
        time.sleep(0.4)
        send(family, signal.SIGCONT)
        time.sleep(0.02)


@fault(2, "testbed")
def stop_member(turn):
    """SIGTERM, as from a launcher or a machine that shuts down."""
    member = turn.pick([turn.node, turn.node, turn.head])()
    turn.strike(member.name)
    member.check_alive()
    send([member.process], signal.SIGTERM)
    member.wait()
    turn.linger()
    member.start()
    if member.role == "head":
        turn.testbed.await_ready(turn.testbed.heads)


def _wipe(turn, member):
    shutil.rmtree(member.disk, ignore_errors=True)


def _restore(turn, member):
    _wipe(turn, member)
    copy_disk(member.old_disk, member.disk)


def _corrupt(turn, member):
    for path in sorted(member.disk.rglob("*")):
        with contextlib.suppress(FileNotFoundError):
            size = path.stat().st_size if path.is_file() else 0
            if size and turn.random.random() < 0.7:
                with open(path, "r+b") as file:
                    for _ in range(20):
                        file.seek(turn.random.randrange(min(size, 2**22)))
                        file.write(turn.random.randbytes(min(size, 64)))
                    file.truncate(turn.pick([size, size, size // 2]))


def _lose_node_disk(turn, harm):
    node = turn.node("disks")
    _back_up(turn, node)
    turn.await_two_copies()

    def lose():
        turn.testbed.remember_disk(node)
        harm(turn, node)
        node.settle()

    _bounce(turn, [node], lose)


@fault(3, "testbed")
def wipe_node(turn):
    _lose_node_disk(turn, _wipe)


@fault(3, "testbed")
def old_node_disk(turn):
    _lose_node_disk(turn, _restore)


@fault(3, "testbed")
def corrupt_node(turn):
    _lose_node_disk(turn, _corrupt)


@fault(3, "testbed")
def corrupt_running_node(turn):
    """Large files are removed, not changed, since a worker that has one mapped trusts it."""
    node = turn.node("disks")
    turn.await_two_copies()
    sizes = {}
    for path in node.disk.glob("packs-1/*/*.*"):
        with contextlib.suppress(FileNotFoundError):
            sizes[path] = path.stat().st_size
    time.sleep(0.5)  # All that is to be harmed has then been written, and is remembered whole.
    turn.testbed.remember_disk(node)
    turn.strike(node.name)
    for path, size in sizes.items():
        with contextlib.suppress(OSError):
            if path.suffix[1:].isdigit():
                path.unlink()
            elif path.suffix == ".log":
                with open(path, "r+b", buffering=0) as file:
                    for at in turn.random.sample(range(size), min(size, 2000)):
                        os.pwrite(file.fileno(), b"?", at)
    time.sleep(1)
    turn.linger()
    node.kill()  # Nothing else makes it check what no task has read.
    node.start()


def _destroy(turn, node):
    turn.await_two_copies()
    node.kill()
    turn.testbed.remember_disk(node)
    turn.testbed.replace(node)


@fault(2, "testbed")
def destroy_node(turn):
    node = turn.node("disks")
    turn.strike(node.name)
    _destroy(turn, node)


@fault(0.6, "testbed")
def destroy_nodes_with_no_master(turn):
    """Lose one node after another. Only the heads can repair in between."""
    nodes = turn.random.sample(turn.testbed.nodes, 3)
    turn.claim("disks", *nodes)
    jobs = turn.all_jobs()
    turn.strike(" ".join(node.name for node in nodes))
    for job in jobs:
        stop_script(job)
    for node in nodes:
        _destroy(turn, node)


@fault(1, "testbed")
def drain_node(turn):
    node = turn.node("disks", "network", *turn.testbed.heads)
    turn.testbed.await_ready([*turn.testbed.heads, node])
    turn.strike(node.name)
    drain = turn.testbed.command("drain", node.name)
    if "too few nodes" in drain.stderr:  # Other faults have the rest.
        return
    if drain.returncode:
        raise Trouble(f"the drain of {node.name} failed: {drain.stderr}")
    node.wait()
    turn.testbed.replace(node)


@fault(3, "testbed", "isolated")
def fill_disks(turn):
    small = [node for node in turn.testbed.nodes if node.small]
    nodes = turn.random.sample(small, turn.random.randint(1, len(small)))
    turn.claim(*nodes)
    turn.strike(" ".join(node.name for node in nodes))
    for node in nodes:
        turn.callback((node.drive / "ballast").unlink)
        with contextlib.suppress(OSError), open(node.drive / "ballast", "wb", 0) as ballast:
            while True:
                ballast.write(bytes(2**20))
    time.sleep(1)
    turn.linger()


@fault(4, "testbed")
def kill_head(turn):
    _bounce(turn, [turn.head()])
    turn.testbed.await_ready(turn.testbed.heads)


@fault(3, "testbed")
def pause_head(turn):
    head = turn.head()
    turn.strike(head.name)
    turn.pause(turn.pick([head.family(), [head.process]]))


@fault(2, "testbed", "etcd")
def kill_etcd(turn):
    """Or a caretaker, if the head has one running."""
    head = turn.head()
    child = turn.pick(descendants(head.process, recursive=False))
    turn.strike(head.name)
    send([child], signal.SIGKILL)
    turn.linger()
    turn.testbed.await_ready(turn.testbed.heads)


@fault(1, "testbed", "etcd")
def kill_two_heads(turn):
    spared = turn.head()
    _bounce(turn, [head for head in turn.testbed.heads if head is not spared])
    turn.testbed.await_ready(turn.testbed.heads)


def _lose_head_disk(turn, harm):
    head = turn.head()
    turn.testbed.await_ready(turn.testbed.heads)
    _back_up(turn, head)

    def lose():
        harm(turn, head)
        head.settle()

    _bounce(turn, [head], lose)
    turn.testbed.await_ready(turn.testbed.heads)


@fault(1.5, "testbed", "etcd")
def wipe_head(turn):
    _lose_head_disk(turn, _wipe)


@fault(1.5, "testbed", "etcd")
def old_head_disk(turn):
    _lose_head_disk(turn, _restore)


@fault(1.5, "testbed", "etcd")
def corrupt_head(turn):
    _lose_head_disk(turn, _corrupt)


@fault(1, "testbed")
def restart_everything(turn):
    turn.claim(*turn.testbed.members)
    for job in turn.all_jobs():
        stop_script(job)
    _bounce(turn, turn.testbed.members)
    turn.testbed.await_ready(turn.testbed.heads)


def _cut(turn, senders, receivers, *, both_ways=True):
    pairs = [(sender, receiver) for sender in senders for receiver in receivers]
    pairs += [pair[::-1] for pair in pairs if both_ways]
    turn.claim("network")
    turn.strike(f"{senders} from {receivers}")
    turn.testbed.network.cut(pairs)
    time.sleep(0.5)
    turn.linger()
    turn.testbed.network.heal(pairs)


def _two_sides(turn):
    addresses = turn.testbed.network.addresses
    side = turn.random.sample(addresses, turn.pick([1, 1, 2, 3]))
    return turn.random.sample([side, [one for one in addresses if one not in side]], 2)


@fault(5, "testbed", "isolated")
def partition(turn):
    _cut(turn, *_two_sides(turn))


@fault(4, "testbed", "isolated")
def one_way_partition(turn):
    _cut(turn, *_two_sides(turn), both_ways=False)


@fault(4, "testbed", "isolated")
def cut_node_from_peers(turn):
    node = turn.pick(turn.testbed.nodes)
    _cut(turn, [node.address], [other.address for other in turn.testbed.nodes if other is not node])


@fault(2, "testbed", "isolated")
def cut_master_from_some(turn):
    members = turn.random.sample(turn.testbed.members, 2)
    _cut(turn, [turn.testbed.script_address], [member.address for member in members])


def _machine(turn):
    address = turn.pick(turn.testbed.network.addresses)
    turn.claim("network")
    turn.strike(address)
    return address


@fault(3, "testbed", "isolated")
def slow_link(turn):
    with turn.testbed.network.throttled(_machine(turn), turn.pick([1, 5, 30])):
        time.sleep(1)
        turn.linger()


@fault(4, "testbed", "isolated")
def reset_connections(turn):
    address = _machine(turn)
    for _ in range(turn.pick([1, 1, 5, 20])):
        turn.testbed.network.reset_connections(address)
        time.sleep(0.3 * turn.random.random())


@fault(1, "testbed", "isolated")
def send_noise(turn):
    """A stray client connects to each port of one machine, and sends nonsense or nothing."""
    address = _machine(turn)
    for port in turn.testbed.network.ports(address):
        for size in 0, 3, 100_000:
            with contextlib.suppress(OSError):
                stray = turn.enter_context(socket.create_connection((address, port), timeout=1))
                stray.sendall(turn.random.randbytes(size))
    turn.linger()
