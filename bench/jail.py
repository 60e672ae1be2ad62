"""Time a jailed fork, by how many private files the parent has, and a search for programs.

python -m bench.jail [--imports xarray scipy.optimize] [--strangers 1000]
"""

import argparse
import contextlib
import importlib
import os
import posix
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from tessel.paths.programs import Programs
from tessel.script.ahead.jail import Jail

FILES = 0, 10, 100, 1000
FILES_IN_A_FOLDER, REPEATS = 5, 30


def main() -> None:
    parser = argparse.ArgumentParser("python -m bench.jail", description=__doc__)
    parser.add_argument("--imports", nargs="*", default=[], metavar="MODULE")
    parser.add_argument("--strangers", type=int, default=0, help="other processes to start")
    given = parser.parse_args()
    for name in given.imports:
        importlib.import_module(name)
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        _time_search(given.strangers)
        jail = Jail()
        print("plain fork:", _median(_fork_plainly))
        print("from the script:", _median(partial(_fork, jail)), flush=True)
        output = os.dup(1)
        if child := jail.fork({output}):
            child.wait()
            return jail.close()
        for made, count in zip((0, *FILES), FILES, strict=False):
            for number in range(made, count):
                os.makedirs(run := f"run{number // FILES_IN_A_FOLDER}", exist_ok=True)
                Path(run, str(number)).write_text("a namelist")
            line = f"from a scout with {count} files: {_median(partial(_fork, jail))}\n"
            os.write(output, line.encode())
        posix._exit(0)


def _fork(jail: Jail) -> Callable[[], object]:
    child = jail.fork()
    return child.wait if child else posix._exit(0)


def _fork_plainly() -> Callable[[], object]:
    return partial(os.waitpid, pid, 0) if (pid := os.fork()) else posix._exit(0)


def _median(start: Callable[[], Callable[[], object]]) -> str:
    paused, whole = [], []
    for _ in range(REPEATS):
        began, wait = time.perf_counter(), start()
        paused.append(time.perf_counter() - began)
        wait()
        whole.append(time.perf_counter() - began)
    parents, both = (1000 * statistics.median(each) for each in (paused, whole))
    return f"{parents:.1f} ms for the parent, {both:.1f} until the child has ended"


def _time_search(strangers: int) -> None:
    """The strangers are orphans in a session of their own, and end when their input does."""
    command = f"exec 3<&0; for n in $(seq {strangers}); do cat <&3 & done"
    with subprocess.Popen(command, shell=True, stdin=subprocess.PIPE, start_new_session=True) as sh:
        sh.wait()
        programs, seconds = Programs(), []
        for _ in range(REPEATS):
            programs.saw_start()
            subprocess.run("true")
            began = time.perf_counter()
            programs.find()
            seconds.append(time.perf_counter() - began)
        others = sum(map(str.isdigit, os.listdir("/proc")))
    print(f"search among {others} processes: {1000 * statistics.median(seconds):.2f} ms")


if __name__ == "__main__":
    main()
