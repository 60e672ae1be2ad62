"""Ordinary sequential idioms, run plainly and on a peer. Started by run.py, like cases.py.

The tasks live in the main script, as a scientist's would: that decides how they are pickled.
"""

import json
import os
import sys
from pathlib import Path
from typing import Any

import numpy as np
import tasks
from cases import call, warm_up
from peer import Function, start

SCALE = 1


def pause() -> None:
    import time  # Parsl does not ship a script's imports.

    time.sleep(0.5)


def read_x(config: dict[str, int], _after: None = None) -> int:
    return config["x"]


def scaled(x: int) -> int:
    return SCALE * x


def increment(container: Any, key: Any) -> None:
    container[key] += 1


def draw() -> int:
    import numpy as np  # Parsl does not ship a script's imports.

    return int(np.random.randint(1000))


def a_dict_changed(submit: Function, gather: Function) -> Any:
    config = {"x": 1}
    first = submit(read_x, config)
    config["x"] = 2
    return gather([first, submit(read_x, config)])


def a_dict_changed_while_waiting(submit: Function, gather: Function) -> Any:
    config = {"x": 1}
    unfinished = submit(pause)
    first = submit(read_x, config, unfinished)
    config["x"] = 2
    return gather([first, submit(read_x, config, unfinished)])


def b_script_global(submit: Function, gather: Function) -> Any:
    global SCALE
    SCALE = 1
    first = submit(scaled, 10)
    SCALE = 2
    return gather([first, submit(scaled, 10)])


def b_imported_global(submit: Function, gather: Function) -> Any:
    tasks.SETTING = "first"
    first = submit(tasks.read_setting)
    tasks.SETTING = "second"
    return gather([first, submit(tasks.read_setting)])


def c_dict_in_place(submit: Function, gather: Function) -> Any:
    counts = {"x": 0}
    gather([submit(increment, counts, "x")])
    return counts["x"]


def c_array_in_place(submit: Function, gather: Function) -> Any:
    array = np.zeros(4, dtype=int)
    gather([submit(increment, array, 0)])
    return int(array[0])


def d_seeded_rng(submit: Function, gather: Function) -> Any:
    np.random.seed(0)
    return gather([submit(draw) for _ in range(4)])


TRAPS = (
    a_dict_changed,
    a_dict_changed_while_waiting,
    b_script_global,
    b_imported_global,
    c_dict_in_place,
    c_array_in_place,
    d_seeded_rng,
)


def main() -> None:
    name, variant, _case, _size, result_file = sys.argv[1:]
    peer = start(name, variant)
    warm_up(peer)
    outcomes = {}
    for trap in TRAPS:
        try:
            got = trap(peer.submit, peer.gather)
        except Exception as error:  # A loud failure is an outcome too.
            got = f"raised {type(error).__name__}: {str(error).strip().splitlines()[-1]}"
        outcomes[trap.__name__] = {"peer": got, "sequential": trap(call, list)}
    Path(result_file).write_text(json.dumps(outcomes))
    os._exit(0)  # The PID namespace ends the peer with us.


if __name__ == "__main__":
    main()
