"""A cluster of real processes on this machine, whose members and disks can be harmed."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections import deque
from pathlib import Path

import psutil

from tessel.launch.network import lasting_ports
from tests.promises.jobs import TESSEL
from tests.support.commands import TIMEOUT_SECONDS

SMALL_DISK_BYTES = 2**30
_TAG = "PROMISES_TESTBED"


class Trouble(AssertionError):
    """The system did not recover."""


def await_recovery(condition, what, seconds=TIMEOUT_SECONDS):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise Trouble(f"waited {seconds} s for {what}")
        time.sleep(0.1)


def send(processes, number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def is_alive(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


def descendants(process, recursive=True):
    try:
        return process.children(recursive)
    except psutil.NoSuchProcess:
        return []


def tagged_processes(tag):
    """Return the live processes that descend from one started with this `_TAG`."""
    found = []
    psutil.process_iter.cache_clear()  # Its entry for a reused id is an earlier process's.
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if process.pid != os.getpid() and process.environ().get(_TAG) == tag:
                found.append(process)
    return found


def copy_disk(source, target):
    """Files may come and go meanwhile, which only makes the copy a worse disk."""
    subprocess.run(["cp", "-a", "--sparse=always", source, target], stderr=subprocess.DEVNULL)


class Member:
    def __init__(self, testbed, role, name):
        self.role, self.name, self._testbed = role, name, testbed
        self.address, self.prefix = testbed.network.add_machine()
        self.drive = testbed.folder / "drives" / name
        self.drive.mkdir(parents=True)
        self.disk, self.old_disk = self.drive / "data", testbed.folder / "drives" / f"{name}.old"
        self.small = False
        self.volume = None  #: What is mounted on the drive, if it can lose power.
        self._popen = None

    def start(self, *options):
        testbed = self._testbed
        words = [self.role, "--cluster", testbed.cluster, "--name", self.name]
        words += ["--data-dir", self.disk, *options]
        if self.role == "node":
            words += ["--slots", str(testbed.slots), "--memory", "4GB"]
            words += ["--host", self.address, "--machine", self.drive.name]
            words += ["--local", self.drive / "local"] if testbed.has_tiers else []
        with open(testbed.history.folder / f"{self.name}.log", "ab") as log:
            self._popen = subprocess.Popen(
                [*self.prefix, *TESSEL, *words],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self.process = psutil.Process(self._popen.pid)

    def family(self):
        return [self.process, *descendants(self.process)]

    def settle(self):
        """Keep what was done to the disk from outside from being undone by a loss of power."""
        if self.volume:
            subprocess.run(["sync", "--file-system", self.drive], check=True)

    @property
    def running(self):
        return self._popen.poll() is None

    def check_alive(self):
        if not self.running:
            text = f"{self.name} ended by itself, with status {self._popen.returncode}"
            self._testbed.history.note("trouble", text=text)

    def kill(self, *, alone=False):
        """`kill -9`. With `alone`, its children have to notice by themselves."""
        if self._popen is None:
            return
        self.check_alive()
        send([self.process] if alone else self.family(), signal.SIGKILL)
        self.wait()

    def wait(self):
        self._popen.wait(TIMEOUT_SECONDS)
        self._popen = None


class Testbed:
    __test__ = False

    def __init__(self, folder, history, network, heads, nodes, slots, drives=None):
        self.folder, self.history, self.network, self.slots = Path(folder), history, network, slots
        self.cluster = self.folder / "cluster"
        self.heads = [Member(self, "head", f"head{number}") for number in range(heads)]
        self.nodes = [Member(self, "node", f"node{number}") for number in range(nodes)]
        self.script_address, self.script_prefix = network.add_machine()
        self.lost_disks = deque()  #: The last few, as they were when they were lost.
        self._numbers = itertools.count(nodes)
        self.drives = drives
        self.has_tiers = (
            False  #: Whether nodes keep first copies apart, and lose them as they stop.
        )
        self.local_disks = self.folder / "local"  #: Of scripts' machines.
        if network.isolated:
            # With the home elsewhere, files are stashed at the top of their own file system.
            for place in self.local_disks, self.folder / "work":
                place.mkdir()
                network.mount_small_disk(place, SMALL_DISK_BYTES)
        self.disks_mounted = threading.Lock()  #: Held to read the disks, or to mount one anew.
        for member in self.members:
            member.small = network.isolated and member in self.nodes[::2]
            if drives:
                size = SMALL_DISK_BYTES if member.small else 8 * SMALL_DISK_BYTES
                member.volume = drives.mount(member.drive, size)
            elif member.small:
                network.mount_small_disk(member.drive, SMALL_DISK_BYTES)

    @property
    def members(self):
        return self.heads + self.nodes

    def __enter__(self):
        os.environ[_TAG] = str(self.folder)
        ports = iter(lasting_ports(3 * len(self.heads), "127.0.0.1"))
        places = [f"{h.address}:{next(ports)}:{next(ports)}:{next(ports)}" for h in self.heads]
        self.command("init", *(f"--head={place}" for place in places)).check_returncode()
        for member in self.members:
            member.start()
        return self

    def __exit__(self, *_):
        send(self.processes(), signal.SIGKILL)
        del os.environ[_TAG]

    def processes(self):
        return tagged_processes(str(self.folder))

    def command(self, name, *words):
        words = [*TESSEL, name, "--cluster", self.cluster, *words]
        return subprocess.run(words, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    def status(self):
        return json.loads(self.command("status", "--json").stdout)

    def discard_jobs(self):
        """Return whether there were none left."""
        listing = self.command("jobs", "--json")
        ids = [job["id"] for job in json.loads(listing.stdout or "[]")]
        if ids:
            self.command("discard", "--any-user", *ids)
        return not ids and not listing.returncode

    def await_ready(self, members):
        wanted = {(member.name, member.process.pid) for member in members}

        def ready():
            status = self.status()
            states = status["heads"] + status["nodes"]
            return wanted <= {(state["name"], state["pid"]) for state in states if state["ready"]}

        await_recovery(ready, f"{sorted(wanted)} to be ready")

    def remember_disk(self, node):
        """Keep what a disk holds, as proof of what was stored, before it is harmed."""
        self.lost_disks.append(self.folder / "drives" / f"lost{next(self._numbers)}")
        copy_disk(node.disk, self.lost_disks[-1])
        if len(self.lost_disks) > 3:
            shutil.rmtree(self.lost_disks.popleft(), ignore_errors=True)

    def replace(self, node):
        """Put a new node, with a new name and an empty disk, where one was lost for good."""
        shutil.rmtree(node.disk, ignore_errors=True)
        shutil.rmtree(node.old_disk, ignore_errors=True)
        node.settle()
        node.name = f"node{next(self._numbers)}"
        node.start()
