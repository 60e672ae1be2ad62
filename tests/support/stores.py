"""The undo stores of the jobs that tests run."""

import os
import signal
from pathlib import Path

import psutil

from tessel.undo import survivors
from tessel.undo.jobs import Job
from tessel.undo.stores import roots_above
from tests.support.commands import wait_until


def stores_of(folder):
    """Return those of the unfinished jobs of a working directory."""
    job = Job(str(Path(folder).resolve()), "")
    identity = job.name.rpartition("-")[2]
    return [
        each for root in roots_above(job.directory) for each in Path(root).glob(f"*-{identity}")
    ]


def watcher_of(running):
    """Return a run's folder in its store, and its watcher's process."""
    maps = psutil.Process(running.pid).memory_maps()
    (run,) = {os.path.dirname(each.path) for each in maps if each.path.endswith("/alive")}
    (watcher,) = wait_until(lambda: survivors.holders(f"{run}/watch"), "the watcher")
    return run, watcher


def kill_with_watcher(running):
    """As a loss of power would, but that nothing unsynced is lost."""
    run, watcher = watcher_of(running)
    os.kill(watcher, signal.SIGKILL)
    wait_until(lambda: not survivors.is_held(f"{run}/watch"), "the watcher's end")
    running.kill()
    running.wait()


def await_seals(folder):
    """Wait until the watchers of a folder's stopped runs have gone."""
    for store in stores_of(folder):
        for watch in store.glob("run-*/watch"):
            wait_until(lambda watch=watch: not survivors.is_held(str(watch)), "the seal")
