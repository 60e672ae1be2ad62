"""Every slot reads one large file, and says which file on its machine's disk that really is."""

import os
import platform
from collections import defaultdict

import numpy as np
from stopwatch import Run, pause

import tessel
from tessel import ReadFile, WriteFile


@tessel.task
def make(path: WriteFile, seed, size):
    np.random.SFC64(seed).random_raw(size // 8).tofile(path)


@tessel.task
def read(path: ReadFile, number, seconds):
    pause(seconds)
    status = os.stat(path)
    value = int(np.memmap(path, np.uint64, "r")[number :: 2**16].sum())
    # Each node starts its workers from one process. A file with other names is the store's.
    return value, (platform.node(), os.getppid()), status.st_ino * (status.st_nlink == 1)


run = Run()
run.start()
path = tessel.scratch()
make(path, run.seed, run.file_bytes)
tasks = run.size * run.slots
found = tessel.sync([read(path, number, run.seconds) for number in range(tasks)])
run.stop()
files = defaultdict(lambda: {0})  # By node, with the store's.
for _, node, inode in found:
    files[node].add(inode)
run.rate(tasks, tasks * run.seconds)
copies = max(map(len, files.values()))
run.finish([value for value, _, _ in found], made_mb=run.file_bytes / 1e6, copies_a_node=copies)
