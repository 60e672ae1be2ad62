"""Quantum chemist: an input deck, an external program, grep the log, archive it; tighter rerun if unconverged.

Work 1937 s, critical path at most 26 s, achievable on 32 slots 60.5 s.
"""

import os, re, shutil, subprocess, time, random
from tessel import task, ReadFile, WriteFile

SCALE = float(os.environ.get("SCALE", "1"))


@task
def run_qc(deck: ReadFile, log: WriteFile):
    text = open(deck).read()
    r = random.Random(text)
    time.sleep(r.uniform(3, 13) * SCALE)
    ok = "SlowConv" in text or r.random() > 0.15
    with open(log, "w") as f:
        subprocess.run(["cat", str(deck)], stdout=f, check=True)
        subprocess.run(
            ["echo", f"FINAL ENERGY {-76 - r.random():.8f}" if ok else "SCF NOT CONVERGED"],
            stdout=f,
            check=True,
        )


os.makedirs("logs", exist_ok=True)
energies = {}
for angle in range(90, 125, 5):
    for n in range(30):
        bond = 0.8 + 0.01 * n
        for keywords in ("B3LYP", "B3LYP SlowConv"):
            with open("water.inp", "w") as f:
                f.write(f"! {keywords}\nO\nH 1 {bond:.2f}\nH 1 {bond:.2f} 2 {angle}\n")
            run_qc("water.inp", "water.out")
            with open("water.out") as f:
                m = re.search(r"FINAL ENERGY (\S+)", f.read())
            if m:
                break
            print("not converged, again:", angle, round(bond, 2))
        energies[angle, round(bond, 2)] = float(m.group(1))
        shutil.move("water.out", f"logs/a{angle}_r{bond:.2f}.out")
    print("angle", angle, "best so far", min(energies.values()))
print("minimum at", min(energies, key=energies.get))
