"""Small jobs that each strain one resource: `strains.py NAME`."""

import gc
import os
import sys
import time

import numpy as np

import tessel
from tessel import ReadWrite, task


class Member:
    def __init__(self):
        self.trail, self.field = [], np.zeros(16)


@task
def drift(member: ReadWrite[Member]):
    member.trail.append(int.from_bytes(os.urandom(4)))


@task
def draw():
    return os.urandom(6).hex()


@task
def fill(number, megabytes):
    return np.full(int(megabytes * 125_000), number)


@task
def complain():
    for _ in range(1000):
        print("!" * 1000, file=sys.stderr)


@task
def average(left, right):
    time.sleep(0.1)
    return (left + right) / 2


def garbage():
    """The first line of input says how often to collect it."""
    gc.set_threshold(int(sys.stdin.readline() or 700))
    members = []
    for _ in range(3000):
        members.append(member := Member())
        drift(member)
        drift(member)
    tessel.barrier()
    print(f"total~{sum(sum(member.trail) for member in members):012x}")
    print("pause 1", flush=True)
    sys.stdin.readline()


def draws():
    """It frees nothing, so the nodes have little cause to hear how long the ledger is."""
    for pause in 1, 2, 3:
        for _ in range(4):
            print(f"draw~{tessel.sync(draw())}")
        print("pause", pause, flush=True)
        sys.stdin.readline()


def open_files():
    for _ in range(3):
        fields = [fill(number, 1.1) for number in range(400)]
        tessel.barrier()
        print(tessel.sync(fields[-1])[0])
        del fields
        print(tessel.sync(average(1, 2)))


def store():
    print([int(tessel.sync(fill(number, 4))[-1]) for number in range(50)])


def stderr():
    for _ in range(100):
        complain()
    tessel.barrier()
    print("pause 1", flush=True)


def pace():
    """Rounds of coupled tasks, until it is stopped."""
    row = list(range(24))
    while True:
        for reach in 1, 7:
            row = [average(row[at - reach], row[at]) for at in range(24)]
        tessel.sync(row[0])
        print(time.time(), flush=True)


globals()[sys.argv[1]]()
