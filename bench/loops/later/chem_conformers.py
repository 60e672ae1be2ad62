"""Conformer screen: optimise every guess, do frequencies on the low ones, keep it all in a database."""

import math
import os
import random
import re
import shutil
import sqlite3
import subprocess
import time
import zlib

from tessel import ReadWriteDir, task

scale = float(os.environ.get("SLEEP_SCALE", 1))
RT = 0.593
OPT = """awk '/^torsion/ {x=$2*3.14159265/180; e+=1.4*(1+cos(3*x))+0.5*(1-cos(x))}
 END {printf "FINAL SINGLE POINT ENERGY %.6f\\nTERMINATED NORMALLY\\n", e}' job.inp > job.out"""


def walltime(text):
    return 0.5 + 5.0 * (zlib.crc32(text.encode()) % 1000) / 1000


@task
def optimise(folder: ReadWriteDir):
    time.sleep(scale * walltime(folder))
    subprocess.run(OPT, shell=True, cwd=folder, check=True)


@task
def frequencies(folder: ReadWriteDir):
    time.sleep(scale * walltime(folder + "freq"))
    with open(os.path.join(folder, "job.out")) as f:
        r = random.Random(f.read())
    modes = sorted(r.uniform(30, 3200) for _ in range(24))
    with open(os.path.join(folder, "freq.out"), "w") as f:
        f.writelines("%10.2f\n" % w for w in modes)
    return sum(RT * math.log(1 - math.exp(-w / 207.2)) for w in modes)


db = sqlite3.connect("conformers.db")
db.execute(
    "create table if not exists conf (mol text, n int, e real, g real, primary key (mol, n))"
)
random.seed(7)
for mol in ["ligand_%02d" % i for i in range(1, 17)]:
    for n in range(30):
        if db.execute("select 1 from conf where mol=? and n=?", (mol, n)).fetchone():
            continue
        d = os.path.join("calc", mol, "conf%02d" % n)
        os.makedirs(d, exist_ok=True)
        with open(d + "/job.inp", "w") as f:
            f.write("! B97-3c Opt\n")
            for _ in range(4):
                f.write("torsion %.1f\n" % random.uniform(-180, 180))
        optimise(d)
        text = open(d + "/job.out").read()
        if "TERMINATED NORMALLY" not in text:
            print("FAILED", d)
            continue
        e = float(re.search(r"ENERGY\s+(\S+)", text).group(1))
        if e < 6.6:
            g = e + float(frequencies(d))
        else:
            g = None
            shutil.rmtree(d)
        db.execute("insert into conf values (?,?,?,?)", (mol, n, e, g))
        db.commit()
    rows = db.execute(
        "select n, g from conf where mol=? and g is not null order by g", (mol,)
    ).fetchall()
    z = sum(math.exp(-(g - rows[0][1]) / RT) for _, g in rows)
    print(
        f"{mol}: {len(rows)} kept, lowest is #{rows[0][0]}, G = {rows[0][1]:.3f}, population {1 / z:.1%}",
        flush=True,
    )
db.close()
subprocess.run("find calc -name freq.out | wc -l", shell=True)
