"""Epidemiologist: scenarios by replicates, each stored in SQLite as it comes, with logging.

Work 1930 s, critical path 11 s, achievable on 32 slots 60.3 s.
"""

import itertools, logging, os, sqlite3, sys, time
from dataclasses import dataclass
import numpy as np
from tessel import task

SCALE = float(os.environ.get("SCALE", "1"))
logging.basicConfig(stream=sys.stdout, level=logging.INFO, format="%(levelname)s %(message)s")


@dataclass
class Outcome:
    peak: int
    total: int
    days: int


@task
def outbreak(r0, coverage, seed):
    rng = np.random.default_rng([int(r0 * 10), int(coverage * 100), seed])
    time.sleep(rng.uniform(1, 11) * SCALE)
    s, i, peak, total, days = int(1e4 * (1 - coverage)), 5, 5, 5, 0
    while i:
        i = int(rng.binomial(s, 1 - np.exp(-r0 * i / 1e4)))
        s -= i
        total += i
        peak = max(peak, i)
        days += 5
    return Outcome(peak, total, days)


db = sqlite3.connect("runs.db")
db.execute("create table if not exists runs (r0, coverage, seed, peak, total, days)")
for r0, coverage in itertools.product([1.5, 2, 3, 4], [0, 0.2, 0.4, 0.6]):
    for seed in range(20):
        o = outbreak(r0, coverage, seed)
        db.execute(
            "insert into runs values (?,?,?,?,?,?)", (r0, coverage, seed, o.peak, o.total, o.days)
        )
        if o.peak > 4000:
            logging.warning("hospitals overrun: R0=%s seed=%d peak=%d", r0, seed, o.peak)
    db.commit()
    (mean,) = db.execute(
        "select avg(total) from runs where r0=? and coverage=?", (r0, coverage)
    ).fetchone()
    logging.info("R0=%s coverage=%s mean size %.0f", r0, coverage, mean)
db.close()
