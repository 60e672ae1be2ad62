"""Tracer spreading in a circumpolar channel: try/except around the model call with retries at half the time step, logging to screen and file, and a JSON status file rewritten after each member."""

import hashlib
import json
import logging
import os
import random
import sys
import time

import numpy as np
from tessel import task

logging.basicConfig(
    level=logging.INFO,
    format="%(levelname)-7s %(message)s",
    handlers=[logging.StreamHandler(sys.stdout), logging.FileHandler("ensemble.log", "w")],
)
log = logging.getLogger("channel")
NX, DX, DAYS = 120, 10e3, 20


class BlowUp(RuntimeError):
    pass


@task(cores=1, memory="500MB")
def advect(u, kappa, dt, wall):
    if os.environ.get("BAR_PAUSE", "1") != "0":
        time.sleep(wall)
    c = np.exp(-(((np.arange(NX) - 20) / 4.0) ** 2))
    for step in range(int(DAYS * 86400 / dt)):
        west, east = np.roll(c, 1), np.roll(c, -1)
        c = c - u * dt / DX * (c - west) + kappa * dt / DX**2 * (east - 2 * c + west)
        if np.abs(c).max() > 2:
            raise BlowUp(f"tracer out of range at step {step}")
    return c


def main():
    size, seed = sys.argv[1], int(sys.argv[2])
    members, unit = (12, 0.12) if size == "small" else (560, 0.52)
    random.seed(seed)
    status, fields, chains = {}, [], []

    for i in range(members):
        name = f"ch{i:03d}"
        u, kappa = random.lognormvariate(-0.9, 0.6), random.uniform(100, 900)
        wall = unit * min(random.paretovariate(1.6), 4)
        dt = 14400
        for attempt in range(1, 4):
            try:
                tracer = advect(u, kappa, dt, wall)
            except BlowUp as err:
                log.warning("%s: %s with dt=%d s", name, err, dt)
                dt //= 2
            else:
                fields.append(tracer)
                status[name] = {"ok": True, "dt": dt, "peak": round(float(tracer.max()), 6)}
                log.info("%s: u=%.2f m/s, peak %.4f", name, u, status[name]["peak"])
                break
        else:
            log.error("%s: giving up", name)
            status[name] = {"ok": False}
        chains.append(attempt * wall)
        with open("status.json", "w") as fh:
            json.dump(status, fh, indent=1)

    mean = np.mean(fields, axis=0)
    np.save("mean_tracer.npy", mean)
    log.info("%d of %d members finished", len(fields), members)
    print("digest", hashlib.sha256(mean.tobytes()).hexdigest()[:16])
    print(f"work {sum(chains):.2f}\npath {max(chains):.2f}", file=sys.stderr)


main()
