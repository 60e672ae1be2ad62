"""A CDO chain over SIZE members of make_archive.py's files: remap, merge, anomalies, ensemble spread."""

import hashlib
import subprocess
import sys
from pathlib import Path

import tessel
from tessel import ReadFile, WriteFile, task

YEARS = range(2001, 2005)


@task
def cdo(operators, sources: list[ReadFile], target: WriteFile):
    subprocess.run(
        ["cdo", "-s", "-O", "--no_history", *operators.split(), *sources, target], check=True
    )


def member_chain(seed, member, temporary):
    remapped = [temporary(f"{member}_{year}.nc") for year in YEARS]
    for year, path in zip(YEARS, remapped):
        cdo(
            f"-z zip_4 -remapcon,r144x72 -addc,{seed % 10}",
            [f"archive/tas_m{member:02}_{year}.nc"],
            path,
        )
    merged, cycle, anomaly = (
        temporary(f"{member}_{name}.nc") for name in ("all", "cycle", "anomaly")
    )
    cdo("mergetime", remapped, merged)
    cdo("ydrunmean,15", [merged], cycle)
    cdo("ydaysub", [merged, cycle], anomaly)
    cdo("-monmax -runmean,5", [anomaly], f"out/heat_m{member:02}.nc")


def finish(size):
    cdo("ensstd", [f"out/heat_m{member:02}.nc" for member in range(size)], "out/spread.nc")
    table = subprocess.check_output(["cdo", "-s", "outputf,%.8g", "out/spread.nc"])
    print(hashlib.sha256(table).hexdigest()[:16])


if __name__ == "__main__":
    size, seed = map(int, sys.argv[1:3])
    Path("out").mkdir(exist_ok=True)
    for member in range(size):
        member_chain(seed, member, tessel.scratch)
    finish(size)
