"""Run a range of seeds, and print what run-ahead counted and the seeds that fail."""

import argparse
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.simulator.ahead.world import simulate


def attempt(faults, has_file, seed):
    try:
        world = simulate(seed, faults, has_file=has_file)
    except Exception as error:
        frame = traceback.extract_tb(error.__traceback__)[-1]
        return f"{frame.name}:{frame.lineno} {type(error).__name__} {str(error)[:90]}", None
    return None, sum(world.counted, Counter({world.outcome: 1, "runs": len(world.counted)}))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--jobs", type=int, help="processes; default: one a core")
    parser.add_argument("--faults", nargs="+", default=(), help="only these, such as kill_node")
    parser.add_argument("--file", action="store_true", help="tasks use an undeclared file")
    options = parser.parse_args()
    seeds, total, failures = range(options.first, options.first + options.seeds), Counter(), {}
    with ProcessPoolExecutor(options.jobs) as pool:
        results = pool.map(partial(attempt, options.faults, options.file), seeds)
        for seed, (failure, tally) in zip(seeds, results, strict=True):
            total.update(tally)
            if failure:
                failures.setdefault(failure, []).append(seed)
    print(dict(sorted(total.items())))
    for failure, failed in failures.items():
        print(f"{len(failed)} seeds, such as {failed[:6]}: {failure}")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
