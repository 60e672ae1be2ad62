"""Running the scripts of one user, or of a crowd."""

import contextlib
import json
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.clusters import TESSEL

USERS, _TRIES = 30, 3


@contextlib.contextmanager
def running(cluster, out, user, settings):
    """Keep a script running for the length of a block."""
    os.makedirs(out, exist_ok=True)
    files = _files(out, user)
    command = [*TESSEL, "run", "--cluster", cluster, "--job", f"{Path(out).name}-{user}"]
    command += ["--report", files["report"], Path(__file__).with_name("ensemble.py")]
    command.append(json.dumps(settings | {"out": str(files["figures"])}))
    with files["log"].open("a") as log:
        script = subprocess.Popen(command, env=os.environ | {"LOGNAME": user}, stderr=log)
    files["pid"].write_text(str(script.pid))
    try:
        yield script
    finally:
        script.kill()
        script.wait()


def run(cluster, out, user, settings, delay=0.0):
    """Return the script's figures. If it is killed, it is started again, a few times."""
    time.sleep(delay)
    launched, files = time.time(), _files(out, user)
    for _ in range(_TRIES):
        with running(cluster, out, user, settings) as script:
            if (status := script.wait()) >= 0:
                break
    if status:
        sys.exit(f"{user}'s script failed:\n{files['log'].read_text()[-2000:]}")
    figures = json.loads(files["figures"].read_text()) | json.loads(files["report"].read_text())
    Path(out, f"{user}.json").write_text(json.dumps(figures | {"launched": launched}))
    return figures | {"launched": launched}


def crowd(slots, seconds, shortest):
    """Yield each user's name, settings and delay. The work would fill `seconds`."""
    draw, fair = random.Random(slots), slots // USERS
    for number in range(USERS):
        length = shortest * draw.choice([1, 2, 4, 8])
        tasks = int(fair * seconds * draw.choice([0.4, 0.7, 1, 1.3, 1.8]) / (1.5 * length))
        settings = {"shape": "independent", "members": tasks, "seconds": length, "spread": 1}
        if number % 3:  # One in five of these is too narrow to use its share.
            members = fair // 4 if number % 5 == 0 else 4 * fair
            steps = max(1, tasks // max(members, 2 * fair))
            settings |= {"shape": "chains", "members": members, "steps": steps}
        yield f"user{number:02}", settings, 0
    late = {"shape": "independent", "members": 5 * fair, "seconds": 4 * shortest}
    yield "latecomer", late, seconds / 3


def run_crowd(cluster, out, slots, seconds, shortest, part, parts):
    users = list(crowd(slots, seconds, shortest))[part::parts]
    with ThreadPoolExecutor(len(users)) as pool:
        list(pool.map(lambda user: run(cluster, out, *user), users))


def _files(out, user):
    return {kind: Path(out, f"{user}.{kind}") for kind in ("figures", "report", "log", "pid")}
