"""Glacier retreat in three legs: run folders copied from a template, a namelist rewritten between legs, restarts renamed, history moved to an archive and the folder removed."""

import glob
import hashlib
import os
import re
import shutil
import sys
import time

import numpy as np
from tessel import ReadWriteDir, task

SIZE, SEED = sys.argv[1], int(sys.argv[2])
NMEM, LEG_S = {"small": (6, 0.15), "medium": (288, 0.6)}[SIZE]
LEGS = [2000, 2030, 2060]


def set_namelist(path, **values):
    with open(path) as f:
        text = f.read()
    for key, value in values.items():
        text = re.sub(rf"{key} = .*", f"{key} = {value}", text)
    with open(path, "w") as f:
        f.write(text)


@task
def run_model(rundir: ReadWriteDir, secs):
    if os.environ.get("BAR_PAUSE") != "0":
        time.sleep(secs)
    with open(os.path.join(rundir, "namelist")) as f:
        nml = {k: float(v) for k, v in re.findall(r"(\w+) = (\S+)", f.read())}
    h = np.load(os.path.join(rundir, "restart_in.npy"))
    bed = np.linspace(3600, 2300, h.size)
    with open(os.path.join(rundir, "history.txt"), "w") as hist:
        for year in range(int(nml["start_year"]), int(nml["start_year"]) + 30):
            ela = 3000 + nml["ela_trend"] * (year - 2000)
            h = np.maximum(h + nml["gradient"] * (bed + h - ela) - 0.1 * np.diff(h, prepend=0), 0)
            hist.write(f"{year} {h.sum() * 5e-5:.6f}\n")
    np.save(os.path.join(rundir, "restart_out.npy"), h)


os.makedirs("template", exist_ok=True)
with open("template/namelist", "w") as f:
    f.write("&glacier\n start_year = 0\n ela_trend = 0\n gradient = 0\n/\n")
np.save("template/restart_in.npy", 140 * np.sin(np.linspace(0, np.pi, 60)))

rs = np.random.RandomState(SEED)
secs = LEG_S * np.minimum(rs.lognormal(0, 0.8, (NMEM, len(LEGS))), 3.5)
for m in range(NMEM):
    rundir, archive = "run/mem%03d" % m, "archive/mem%03d" % m
    shutil.copytree("template", rundir)
    os.makedirs(archive, exist_ok=True)
    set_namelist(
        rundir + "/namelist", ela_trend=rs.uniform(1, 6), gradient=rs.uniform(0.004, 0.009)
    )
    for leg, year in enumerate(LEGS):
        set_namelist(rundir + "/namelist", start_year=year)
        run_model(rundir, secs[m, leg])
        if not os.path.isfile(rundir + "/restart_out.npy"):
            sys.exit("member %d wrote no restart in leg %d" % (m, leg))
        os.replace(rundir + "/restart_out.npy", rundir + "/restart_in.npy")
        shutil.move(rundir + "/history.txt", "%s/history_%d.txt" % (archive, year))
    shutil.copy(rundir + "/namelist", archive)
    shutil.rmtree(rundir)
    print("member %3d archived" % m)

volume = np.array([np.loadtxt(p)[-1, 1] for p in sorted(glob.glob("archive/*/history_2060.txt"))])
print("ice left in 2089: %.4f +/- %.4f km3" % (volume.mean(), volume.std()))
print("digest", hashlib.md5(volume.tobytes()).hexdigest())
print("work %.2f\npath %.2f" % (secs.sum(), secs.sum(axis=1).max()), file=sys.stderr)
