"""An ensemble of a compiled model, with a namelist, a run directory and a restart file each year.

Build the model first, in the folder that you run this in: gfortran -O2 -o model model.f90
"""

import argparse
import shutil
import subprocess
from pathlib import Path

import numpy as np

from tessel import ReadFile, ReadWriteDir, task


@task
def run_model(model: ReadFile, run: ReadWriteDir) -> None:
    with open(run / "model.log", "w") as log:
        subprocess.run([model.resolve()], cwd=run, stdout=log, stderr=log, check=True)


@task
def annual_mean(history: ReadFile) -> float:
    return np.loadtxt(history)[:, 1].mean()


def namelist(**settings) -> str:
    return "&run\n" + "".join(f"  {name} = {value}\n" for name, value in settings.items()) + "/\n"


parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
parser.add_argument("--members", type=int, default=8)
parser.add_argument("--years", type=int, default=20)
options = parser.parse_args()

for member in range(options.members):
    random = np.random.default_rng(member)
    physics = {"feedback": random.uniform(0.8, 1.8), "mixing": random.uniform(0.5, 0.9)}
    archive = Path(f"archive/m{member:03}")
    archive.mkdir(parents=True, exist_ok=True)
    for year in range(options.years):
        run = Path(f"run/m{member:03}-{year:03}")
        run.mkdir(parents=True)
        settings = namelist(year=year, cold_start=year == 0, co2=280 * 1.01**year, **physics)
        (run / "model.nml").write_text(settings)
        if year > 0:
            shutil.copy(archive / "restart.bin", run / "restart_in.bin")

        run_model(Path("model"), run)
        warming = annual_mean(run / "history.txt")

        shutil.copy(run / "restart_out.bin", archive / "restart.bin")
        shutil.copy(run / "history.txt", archive / f"{year:03}.txt")
        shutil.copy(run / "model.log", archive / f"{year:03}.log")
        shutil.rmtree(run)
    print(f"Member {member}: feedback {physics['feedback']:.2f} W/m2/K, warming {warming:.12f} K")
