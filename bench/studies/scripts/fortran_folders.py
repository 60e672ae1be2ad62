"""A Fortran executable: SIZE run folders, each with a namelist, a log and eight restarted legs."""

import hashlib
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
from tessel import ReadDir, ReadFile, ReadWriteDir, task

LEGS, STEPS = 8, 7200


@task
def run_leg(model: ReadFile, folder: ReadWriteDir, leg, speed, mixing):
    (folder / "plume.nml").write_text(
        f"&run leg={leg}, steps={STEPS}, speed={speed}, mixing={mixing} /\n"
    )
    with open(folder / "plume.log", "a") as log:
        subprocess.run([model.resolve()], cwd=folder, stdout=log, check=True)


@task
def diagnose(folder: ReadDir):
    months = [
        np.fromfile(path, "f4").reshape(12, -1) for path in sorted(folder.glob("history_*.bin"))
    ]
    return np.concatenate(months).std(axis=1)


def run_member(seed, member):
    random = np.random.default_rng([seed, member])
    speed, mixing = random.uniform(0.02, 0.08), random.uniform(0.05, 0.2)
    folder = Path("runs", f"m{member:02}")
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    for leg in range(LEGS):
        run_leg(Path("plume"), folder, leg, speed, mixing)
    return diagnose(folder)


def report(spreads):
    spreads = np.array(spreads)
    print("Final spread:", spreads[:, -1].mean())
    print(hashlib.sha256(spreads.tobytes()).hexdigest()[:16])


if __name__ == "__main__":
    size, seed = map(int, sys.argv[1:3])
    report([run_member(seed, member) for member in range(size)])
