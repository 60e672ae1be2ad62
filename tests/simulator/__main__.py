"""Run a range of seeds, and print a tally and the seeds that fail."""

import argparse
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.simulator.world import simulate


def attempt(options, seed):
    try:
        modes = options.coupled, options.bundled, options.crowded
        world = simulate(seed, options.nodes, options.faults, *modes)
    except Exception as error:
        frame = traceback.extract_tb(error.__traceback__)[-1]
        return seed, f"{frame.name}:{frame.lineno} {type(error).__name__} {str(error)[:90]}", None
    tally = Counter({world.outcome: 1, "steps": world.clock.steps})
    return seed, None, tally + world.faults.counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--nodes", type=int, help="default: 2 to 6, by seed")
    parser.add_argument("--jobs", type=int, help="processes; default: one a core")
    parser.add_argument("--faults", nargs="+", default=(), help="only these, such as kill_node")
    parser.add_argument("--bundled", action="store_true", help="send work as to a large cluster")
    parser.add_argument("--coupled", action="store_true", help="programs that run in crews")
    parser.add_argument("--crowded", action="store_true", help="two jobs compete, with long tasks")
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.seeds)
    total, failures = Counter(), {}
    with ProcessPoolExecutor(options.jobs) as pool:
        for seed, failure, tally in pool.map(partial(attempt, options), seeds):
            total.update(tally)
            if failure:
                failures.setdefault(failure, []).append(seed)
    print(dict(sorted(total.items())))
    for failure, failed in failures.items():
        print(f"{len(failed)} seeds, such as {failed[:6]}: {failure}")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
