"""An ensemble of a compiled model, with a namelist, a run directory and a restart file each year.

Build the model first, in the folder that you run this in: gfortran -O2 -o model model.f90
"""

import argparse
import shutil
import subprocess
import tempfile
from pathlib import Path

import numpy as np

from tessel import ReadFile, WriteFile, task


@task
def run_year(
    model: ReadFile,
    settings: str,
    previous: ReadFile | None,
    restart: WriteFile,
    history: WriteFile,
    log: WriteFile,
) -> None:
    with tempfile.TemporaryDirectory() as run, open(log, "w") as output:
        Path(run, "model.nml").write_text(settings)
        if previous:
            shutil.copy(previous, Path(run, "restart_in.bin"))
        subprocess.run([model.resolve()], cwd=run, stdout=output, stderr=output, check=True)
        shutil.copy(Path(run, "restart_out.bin"), restart)
        shutil.copy(Path(run, "history.txt"), history)


@task
def annual_mean(history: ReadFile) -> float:
    return np.loadtxt(history)[:, 1].mean()


def namelist(**settings) -> str:
    return "&run\n" + "".join(f"  {name} = {value}\n" for name, value in settings.items()) + "/\n"


parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
parser.add_argument("--members", type=int, default=8)
parser.add_argument("--years", type=int, default=20)
options = parser.parse_args()

results = []
for member in range(options.members):
    random = np.random.default_rng(member)
    physics = {"feedback": random.uniform(0.8, 1.8), "mixing": random.uniform(0.5, 0.9)}
    archive = Path(f"archive/m{member:03}")
    archive.mkdir(parents=True, exist_ok=True)
    restart = archive / "restart.bin"
    for year in range(options.years):
        settings = namelist(year=year, cold_start=year == 0, co2=280 * 1.01**year, **physics)
        history, log = archive / f"{year:03}.txt", archive / f"{year:03}.log"
        run_year(Path("model"), settings, restart if year else None, restart, history, log)
        warming = annual_mean(history)
    results.append((physics["feedback"], warming))

for member, (feedback, warming) in enumerate(results):
    print(f"Member {member}: feedback {feedback:.2f} W/m2/K, warming {warming:.12f} K")
