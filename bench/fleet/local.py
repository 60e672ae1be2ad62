"""A large cluster on this machine, with three heads, etcd and TLS, whose members can be killed."""

import contextlib
import os
import socket
import subprocess
import sys
import time
from itertools import islice

import psutil

from bench.clusters import TESSEL, BenchmarkFailed, live_nodes

VICTIMS = 3  # Nodes that have a process to themselves, even among stand-ins.
_START_SECONDS = 180


class LocalCluster:
    def __init__(self, folder, nodes, slots, standin_processes):
        self.path, self.heads, self.nodes = folder / "cluster", [], []
        self._folder, self._count, self._slots = folder, nodes, slots
        self._standins = standin_processes

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            stack.push(self)
            self._start()
            stack.pop_all()
        return self

    def __exit__(self, *_):
        for process in self.nodes + self.heads:
            self.kill(process)

    def kill(self, process):
        with contextlib.suppress(psutil.NoSuchProcess):
            children = process.children() if process in self.heads else []
            for one in process, *children:
                one.kill()
        process.wait()

    def _start(self):
        place = ["--cluster", self.path]
        ports = _free_ports()
        heads = ["--head=127.0.0.1:{}:{}:{}".format(*islice(ports, 3)) for _ in range(3)]
        subprocess.run([*TESSEL, "init", *place, "--tls", *heads], check=True, capture_output=True)
        for number in range(3):
            self.heads.append(self._spawn(*TESSEL, "head", *place, "--name", f"head{number}"))
        names = [f"node{number}" for number in range(self._count)]
        if self._standins:
            owed = os.environ["FLEET_OWED"] = str(self._folder / "owed")
            os.mkdir(owed)
            groups = [[name] for name in names[:VICTIMS]]
            groups += [names[VICTIMS + n :: self._standins] for n in range(self._standins)]
            words = sys.executable, "-m", "bench.fleet.standins", self.path, owed, self._slots
            self.nodes += [self._spawn(*words, *group) for group in groups]
        else:
            words = *TESSEL, "node", *place, "--slots", self._slots
            self.nodes += [self._spawn(*words, "--name", n, "--machine", n) for n in names]
        deadline = time.monotonic() + _START_SECONDS
        while len(live_nodes(self.path)) < self._count:
            if time.monotonic() > deadline or any(p.poll() for p in self.heads + self.nodes):
                raise BenchmarkFailed((self._folder / "members.log").read_text()[-3000:])
            time.sleep(1)

    def _spawn(self, *words):
        with (self._folder / "members.log").open("a") as log:
            return psutil.Popen(list(map(str, words)), stdout=log, stderr=log)


def _free_ports():
    """Yield ports below those that the kernel hands out, which nodes could take meanwhile."""
    for port in range(10_000 + os.getpid() % 1000 * 10, 32_768):
        with contextlib.suppress(OSError):
            socket.create_server(("127.0.0.1", port)).close()
            yield port
