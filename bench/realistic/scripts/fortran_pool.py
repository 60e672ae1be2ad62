"""The BASIN ensemble on a process pool of $SLOTS workers, a whole member at a time."""

import os
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import basin
import by_hand
import standin


def run_member(exe, args, member):
    means = []
    for year in by_hand.years(args):
        means = by_hand.run_year(exe, args, member, year, means)
    return means


if __name__ == "__main__":
    args = standin.options()
    exe = basin.build()
    with ProcessPoolExecutor(int(os.environ["SLOTS"])) as pool:
        by_hand.report(args, pool.map(partial(run_member, exe, args), range(args.size)))
