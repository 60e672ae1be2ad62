"""What the twins share. They run with the oracle as `tessel`, so tasks are plain functions."""

import contextlib
import os
import sys
from concurrent.futures import ProcessPoolExecutor


@contextlib.contextmanager
def workers():
    """Yield `run(function, rows)`, which calls `function(*row)` for each row, on all cores.

    The twin's third argument is `pool` or `dask`. Run Dask in a network namespace of its own.
    """
    count = len(os.sched_getaffinity(0))
    if sys.argv[3] == "dask":
        from distributed import Client

        client = Client(
            n_workers=count,
            threads_per_worker=1,
            host="127.0.0.1",
            dashboard_address="127.0.0.1:0",
            scheduler_kwargs={"dashboard": False},
            silence_logs=50,
        )
        with client:
            yield lambda function, rows: client.gather(
                client.map(function, *zip(*rows), pure=False)
            )
    else:
        with ProcessPoolExecutor(count) as pool:
            yield lambda function, rows: list(pool.map(function, *zip(*rows)))
