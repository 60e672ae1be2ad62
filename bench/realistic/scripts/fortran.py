"""A perturbed-physics ensemble of the BASIN model, one run directory for each model year."""

import csv
import shutil
from pathlib import Path

import basin
import standin

from tessel import ReadFile, ReadWriteDir, task

args = standin.options()
years = range(basin.FIRST_YEAR, basin.FIRST_YEAR + args.steps)


@task
def run_model(exe: ReadFile, rundir: ReadWriteDir, member: int, year: int) -> None:
    basin.execute(exe, rundir, args, member, year)


@task
def diagnose(history: ReadFile) -> tuple[float, float]:
    return basin.annual_means(history)


exe = basin.build()
ensemble_total = 0.0
with open("annual_means.csv", "w", newline="") as table:
    writer = csv.writer(table)
    writer.writerow(["member", "year", "tas", "ice"])
    for member in range(args.size):
        params = basin.perturb(args.seed, member)
        archive = Path(f"archive/m{member:04d}")
        archive.mkdir(parents=True)
        restart = archive / "restart.bin"
        print(f"member {member}: {params['nlat']} latitudes, feedback {params['feedback']:.2f}")

        total = 0.0
        for year in years:
            rundir = Path(f"run/m{member:04d}_{year}")
            rundir.mkdir(parents=True)
            (rundir / "basin.nml").write_text(basin.namelist(params, year))
            if year > years[0]:
                shutil.copy(restart, rundir / "restart_in.bin")

            run_model(exe, rundir, member, year)
            tas, ice = diagnose(rundir / "history.bin")

            shutil.move(rundir / "restart_out.bin", restart)
            shutil.copy(rundir / "basin.log", archive / f"{year}.log")
            shutil.rmtree(rundir)

            assert -50 < tas < 60, f"member {member} blew up in {year}"
            writer.writerow([member, year, f"{tas:.4f}", f"{ice:.4f}"])
            total += tas
        print(f"member {member}: mean {total / len(years):.3f} C, final ice {ice:.1%}")
        ensemble_total += total / len(years)

print(f"ensemble mean {ensemble_total / args.size:.6f} C")
