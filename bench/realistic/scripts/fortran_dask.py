"""The BASIN ensemble on Dask, with $SLOTS threads: a task a year, early years first.

The work is in a child program, so threads serve as well as processes, and start sooner.
"""

import os
import sys
import time

import basin
import by_hand
import standin
from distributed import Client

THREADS = 8

if __name__ == "__main__":
    args = standin.options()
    slots = int(os.environ["SLOTS"])
    threads = max(count for count in range(1, THREADS + 1) if slots % count == 0)
    with Client(
        n_workers=slots // threads,
        threads_per_worker=threads,
        host="127.0.0.1",
        dashboard_address="127.0.0.1:0",
        scheduler_kwargs={"dashboard": False},
    ) as client:
        begin = time.perf_counter()
        exe = basin.build()
        members = [[] for _ in range(args.size)]
        for year in by_hand.years(args):
            members = [
                client.submit(by_hand.run_year, exe, args, member, year, means, priority=-year)
                for member, means in enumerate(members)
            ]
        by_hand.report(args, (means.result() for means in members))
        print(f"seconds on a running cluster: {time.perf_counter() - begin}", file=sys.stderr)
