"""fortran.py cut in two, as a pool or Dask needs: a year's work, and the report at the end."""

import csv
import shutil
from pathlib import Path

import basin


def years(args):
    return range(basin.FIRST_YEAR, basin.FIRST_YEAR + args.steps)


def run_year(exe, args, member, year, earlier):
    """Return the member's annual means so far. All workers must share one file system."""
    archive = Path(f"archive/m{member:04d}")
    archive.mkdir(parents=True, exist_ok=True)
    rundir = Path(f"run/m{member:04d}_{year}")
    rundir.mkdir(parents=True)
    (rundir / "basin.nml").write_text(basin.namelist(basin.perturb(args.seed, member), year))
    if earlier:
        shutil.copy(archive / "restart.bin", rundir / "restart_in.bin")
    basin.execute(exe, rundir, args, member, year)
    tas, ice = basin.annual_means(rundir / "history.bin")
    shutil.move(rundir / "restart_out.bin", archive / "restart.bin")
    shutil.copy(rundir / "basin.log", archive / f"{year}.log")
    shutil.rmtree(rundir)
    assert -50 < tas < 60, f"member {member} blew up in {year}"
    return [*earlier, (year, tas, ice)]


def report(args, members):
    ensemble_total = 0.0
    with open("annual_means.csv", "w", newline="") as table:
        writer = csv.writer(table)
        writer.writerow(["member", "year", "tas", "ice"])
        for member, means in enumerate(members):
            params = basin.perturb(args.seed, member)
            print(f"member {member}: {params['nlat']} latitudes, feedback {params['feedback']:.2f}")
            total = 0.0
            for year, tas, ice in means:
                writer.writerow([member, year, f"{tas:.4f}", f"{ice:.4f}"])
                total += tas
            print(f"member {member}: mean {total / len(means):.3f} C, final ice {ice:.1%}")
            ensemble_total += total / len(means)
    print(f"ensemble mean {ensemble_total / args.size:.6f} C")
