"""Run scripts on a cluster that is up, and judge how they used it.

python -m bench.fleet one   CLUSTER OUT SLOTS '{"shape": "independent", ...}'
python -m bench.fleet crowd CLUSTER OUT SLOTS SECONDS [PART PARTS]
python -m bench.fleet judge OUT SLOTS

A crowd is 30 users and a latecomer. Several machines can each run a part of it; gather their OUT
folders into one to judge it. A script that is killed is started again.
"""

import json
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.clusters import TESSEL
from bench.fleet.judge import judge_crowd, judge_one

USERS = 30


def run(cluster, out, user, settings, delay=0.0):
    time.sleep(delay)
    files = {kind: Path(out, f"{user}.{kind}") for kind in ("figures", "report", "log", "pid")}
    command = [*TESSEL, "run", "--cluster", cluster, "--job", Path(out).name]
    command += ["--report", files["report"], Path(__file__).with_name("ensemble.py")]
    command.append(json.dumps(settings | {"out": str(files["figures"])}))
    launched, status = time.time(), -1
    with files["log"].open("w") as log:
        while status < 0:
            script = subprocess.Popen(command, env=os.environ | {"LOGNAME": user}, stderr=log)
            files["pid"].write_text(str(script.pid))
            status = script.wait()
    if status:
        sys.exit(f"{user}'s script failed:\n{files['log'].read_text()[-2000:]}")
    figures = json.loads(files["figures"].read_text()) | json.loads(files["report"].read_text())
    Path(out, f"{user}.json").write_text(json.dumps(figures | {"launched": launched}))
    return figures | {"launched": launched}


def crowd(slots, seconds):
    """Yield each user's name, settings and delay. The work would fill `seconds`."""
    draw, fair = random.Random(slots), slots // USERS
    for number in range(USERS):
        length = draw.choice([0.25, 0.5, 1, 2])
        tasks = int(fair * seconds * draw.choice([0.4, 0.7, 1, 1.3, 1.8]) / (1.5 * length))
        settings = {"shape": "independent", "members": tasks, "seconds": length, "spread": 1}
        if number % 3:  # One in five of these is too narrow to use its share.
            members = fair // 4 if number % 5 == 0 else 4 * fair
            steps = max(1, tasks // max(members, 2 * fair))
            settings |= {"shape": "chains", "members": members, "steps": steps}
        yield f"user{number:02}", settings, 0
    yield "latecomer", {"shape": "independent", "members": 5 * fair, "seconds": 2}, seconds / 3


def main():
    match sys.argv[1:]:
        case ["one", cluster, out, slots, settings]:
            os.makedirs(out)
            print(json.dumps(judge_one(run(cluster, out, "one", json.loads(settings)), int(slots))))
        case ["crowd", cluster, out, slots, seconds, *part]:
            os.makedirs(out)
            first, step = map(int, part or (0, 1))
            users = list(crowd(int(slots), float(seconds)))[first::step]
            with ThreadPoolExecutor(len(users)) as pool:
                list(pool.map(lambda user: run(cluster, out, *user), users))
        case ["judge", out, slots]:
            users = {path.stem: json.loads(path.read_text()) for path in Path(out).glob("*.json")}
            print(json.dumps(judge_crowd(users, int(slots))))
        case _:
            sys.exit(__doc__)


main()
