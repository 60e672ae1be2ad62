"""Population viability of a ground-nesting bird under four management plans."""

import logging
import os
import sys
import time
from collections import Counter, defaultdict
from statistics import median

import numpy as np
from tessel import ReadWrite, sync, task

logging.basicConfig(
    level=logging.INFO,
    format="%(levelname)s %(message)s",
    handlers=[logging.StreamHandler(sys.stdout), logging.FileHandler("pva.log", "w")],
)
log = logging.getLogger("pva")
SLEEP = float(os.environ.get("SLEEP_SCALE", "1"))
PLANS = {"nothing": 0.93, "fencing": 0.98, "fox control": 1.0, "both": 1.03}
QUASI_EXTINCT = 15


class Population:
    def __init__(self, name, growth, seed):
        self.name, self.growth = name, growth
        self.rng = np.random.default_rng(seed)
        self.patches = np.array([40, 25, 25, 10])
        self.history = []

    @property
    def size(self):
        return int(self.patches.sum())


@task
def run_decade(pop: ReadWrite[Population]):
    time.sleep(SLEEP * min(6.0, 0.5 + 0.272 * pop.size**0.5))
    for _ in range(10):
        weather = pop.rng.lognormal(0, 0.12)
        pop.patches = np.minimum(pop.rng.poisson(pop.patches * pop.growth * weather), 120)
        pop.history.append(pop.size)


def main():
    seeds = np.random.SeedSequence(2024)
    fates = defaultdict(Counter)
    for plan, growth in PLANS.items():
        final = []
        for rep, seed in enumerate(seeds.spawn(34)):
            pop = Population(f"{plan}/{rep}", growth, seed)
            for decade in range(5):
                run_decade(pop)
                sync(pop)
                if pop.size < QUASI_EXTINCT:
                    log.warning("%s lost by year %d", pop.name, len(pop.history))
                    fates[plan]["extinct"] += 1
                    break
            else:
                fates[plan]["extant"] += 1
                final.append(pop.size)
        log.info(
            "%s: %s, median survivors %s", plan, dict(fates[plan]), median(final) if final else "-"
        )
    log.info("recommended: %s", min(fates, key=lambda plan: fates[plan]["extinct"]))


if __name__ == "__main__":
    main()
