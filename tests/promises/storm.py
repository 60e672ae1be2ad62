"""Draws faults from a seed and inflicts them, a few at a time, while the load runs."""

import random
import threading
import time
import traceback

from tests.promises.faults import (  # noqa: F401  They register their faults.
    endings,
    heads,
    limits,
    links,
    lone_head,
    nodes,
    power,
    reruns,
    studies,
    workers,
)
from tests.promises.faults.turn import FAULTS, Claims, NotNow, Turn
from tests.promises.testbed import await_recovery


def possible_faults(testbed):
    """Without a testbed, only the scripts and their masters are ours to harm."""
    has = set()
    if testbed:
        facts = {"testbed": True, "isolated": testbed.network.isolated, "etcd": testbed.heads[1:]}
        facts |= {"power": testbed.drives, "lone head": not testbed.heads[1:]}
        has = {fact for fact, true in facts.items() if true}
    return [name for name, (_, _, needs) in FAULTS.items() if needs <= has]


def draw_faults(names, count, seed):
    """Every fault comes once before any is repeated, and then by its weight."""
    draw = random.Random(seed)
    more = draw.choices(names, [FAULTS[name][1] for name in names], k=count)
    return [(name, draw.random()) for name in (draw.sample(names, len(names)) + more)[:count]]


def rage(load, testbed, faults, *, lanes, gap, longest):
    """Inflict the faults, and stop early at the first from which the system doesn't recover."""
    waiting, claims = faults[::-1], Claims()

    def inflict(name, seed):
        tries = iter(range(10**9))

        def struck():
            with Turn(name, f"{seed} {next(tries)}", load, testbed, claims, longest) as turn:
                try:
                    FAULTS[name][0](turn)
                except NotNow:
                    return False
            return True

        await_recovery(struck, f"a chance to {name}")

    def lane():
        while waiting:
            name, seed = waiting.pop()
            time.sleep(2 * gap * seed)
            try:
                inflict(name, seed)
            except Exception:
                load.history.note("trouble", text=f"{name}: {traceback.format_exc(-2)}")
                waiting.clear()

    threads = [threading.Thread(target=lane, daemon=True) for _ in range(lanes)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
