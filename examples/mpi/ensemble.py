"""An ensemble of an MPI model, each of whose members runs on two nodes.

Build the model first, in the folder that you run this in: mpif90 -O2 -o model model.f90
"""

import argparse
import shutil
import subprocess
from pathlib import Path

import numpy as np

import tessel
from tessel import ReadFile, ReadWriteDir, WriteFile, task


@task(nodes=2, duration="10s")
def run_year(
    model: ReadFile, ranks: int, settings: str, run: ReadWriteDir, history: WriteFile
) -> None:
    (run / "model.nml").write_text(settings)
    subprocess.run([*tessel.mpirun(ranks), model.resolve()], cwd=run, check=True)
    shutil.move(run / "history.txt", history)


@task
def global_mean(history: ReadFile) -> float:
    return np.loadtxt(history).mean()


parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
parser.add_argument("--members", type=int, default=4)
parser.add_argument("--years", type=int, default=5)
parser.add_argument("--cores", type=int, default=1, help="on each node")
options = parser.parse_args()

run_wide_year = run_year.options(cores=options.cores)
results = []
for member in range(options.members):
    diffusion = np.random.default_rng(member).uniform(0.5, 0.7)
    archive = Path(f"archive/m{member:03}")
    (archive / "run").mkdir(parents=True, exist_ok=True)
    for year in range(options.years):
        co2 = 280 * 1.01**year
        settings = f"&run\n cold_start={year == 0}\n diffusion={diffusion}\n co2={co2}\n/\n"
        history = archive / f"{year:03}.txt"
        run_wide_year(Path("model"), 2 * options.cores, settings, archive / "run", history)
    results.append((diffusion, global_mean(history)))

for member, (diffusion, mean) in enumerate(results):
    print(f"Member {member}: diffusion {diffusion:.2f} W/m2/K, mean temperature {mean:.12f} C")
