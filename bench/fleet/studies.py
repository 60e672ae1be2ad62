"""Running `members.py` and `fields.py`."""

import json
import os
import random
import shutil
import sys
import threading
import time
from pathlib import Path

import numpy as np
import psutil

from bench.clusters import TESSEL, BenchmarkFailed
from bench.fleet import expected, model
from bench.fleet.sleeps import busy_by_second
from bench.fleet.users import USERS

INTERRUPTED = threading.Event()
_TRIES = 4
_MEAN_OVER_MEDIAN = 1.13  # Of `model.step_seconds`.


def settings_for(members, years, slots, seconds, field_bytes, **more):
    """Return settings under which the steps would fill `slots` for `seconds`."""
    step = min(slots, members) * seconds / (members * years * _MEAN_OVER_MEDIAN)
    repeats = max(1, round(field_bytes / 8 / model.PERIOD))
    return {"members": members, "years": years, "step_seconds": step, "repeats": repeats} | more


def crowd(slots, seconds, tasks, field_bytes, keep_every):
    """Yield each user's name and settings. Every fifth is too narrow to use a fair share."""
    draw, fair = random.Random(0), slots / USERS
    weights = [draw.choice([0.4, 0.7, 1, 1.3, 1.8]) for _ in range(USERS)]
    narrow = len(range(4, USERS, 5)) / 4 * 0.8
    wide = sum(weight for number, weight in enumerate(weights) if number % 5 != 4)
    for number, weight in enumerate(weights):
        if number % 5 == 4:
            members, years, width, length = round(fair / 4), 20, fair / 4, 0.4 * seconds
        else:
            years, width = draw.choice([4, 6, 10]), fair
            length = seconds * weight * (USERS - narrow) / wide
            members = round(max(4 * fair, tasks * weight / wide / (2 * years + 4)))
        every = {"restart_every": draw.choice([3, 5, 10]), "sum_every": draw.choice([2, 4])}
        settings = settings_for(max(1, members), years, width, length, field_bytes)
        yield f"user{number:02}", settings | every | {"keep_every": keep_every}


def run(cluster, out, user, script, settings, kill_after=0.0):
    """Return a script's figures. If it fails, the same command is run again, a few times."""
    folder, report = out / user, out / f"{user}.report"
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    command = [*TESSEL, "run", "--cluster", cluster, "--job", f"{out.name}-{os.getpid()}-{user}"]
    command += ["--window", settings["window"]] if settings.get("window") else []
    command += ["--report", report, Path(__file__).with_name(script), json.dumps(settings)]
    launched, log = time.time(), folder.with_suffix(".log")
    log.write_text("")
    for restarts in range(_TRIES):
        with folder.with_suffix(".printed").open("w") as printed, log.open("a") as errors:
            environment = os.environ | {"LOGNAME": user}
            process = psutil.Popen(
                command, cwd=folder, env=environment, stdout=printed, stderr=errors
            )
        if kill_after and not restarts:
            killer = threading.Timer(kill_after, _kill_master, [process])
            killer.daemon = True
            killer.start()
        while (status := process.poll()) is None:
            if INTERRUPTED.wait(0.05):
                process.kill()
                raise KeyboardInterrupt
        if not status:
            break
        print(f"{user} ended with {status}:", log.read_text()[-1000:], file=sys.stderr)
    else:
        raise BenchmarkFailed(f"{user}'s script failed {_TRIES} times")
    times = {"launched": launched, "called": launched, "synced": time.time(), "restarts": restarts}
    starts, lengths = np.fromfile(folder / "times.bin"), expected.lengths(settings).ravel()
    return json.loads(report.read_text()) | times | {
        "width": settings["members"],
        "tasks": json.loads(report.read_text())["submitted"],
        "first_start": starts.min(),
        "last_end": (starts + lengths).max(),
        "busy": busy_by_second(starts, lengths),
    }  # fmt: skip


def run_members(cluster, out, user, settings, kill_after=0.0):
    figures = run(cluster, out, user, "members.py", settings, kill_after)
    (out / f"{user}.json").write_text(json.dumps(figures))
    return figures


def check_members(out, user, settings):
    expected.check_members(out / user, out / f"{user}.printed", settings)
    shutil.rmtree(out / user)


def _kill_master(script):
    for master in script.children():
        master.kill()
