"""How often every copy of a pack is lost, when nodes die for good with their disks.

The full simulator can't run for centuries, so this one keeps only the policy: a pack starts on two
neighbours of a ring, gains a third holder anywhere when it is old, and a dead node's packs are
copied from their other holders, those with one copy left first.
"""

import argparse
import random
from collections import deque

from tessel.net.connection import SILENCE_LIMIT_BEATS

_YEAR = 365 * 86400
_PACK_GB = 1.0


def losses(options):
    """Return the number of times that young, and old, packs were lost."""
    generator = random.Random(options.seed)
    notice = SILENCE_LIMIT_BEATS + 1
    # A young pack's only other holder sends it. Old packs have holders all over the cluster.
    young_seconds = notice + options.young_gb / 2 / options.gb_per_second
    old_packs = options.old_gb / 3 / _PACK_GB  # That each pair of neighbours started.
    # Repair runs from the least busy holder; a quarter of the cluster's bandwidth is assumed.
    old_seconds = (
        young_seconds + (_PACK_GB * 4 + 4 * options.old_gb / options.nodes) / options.gb_per_second
    )
    shares_a_pack = 1 - (1 - 1 / options.nodes) ** old_packs
    now, recent, young, old = 0.0, deque(), 0, 0

    def neighbours(a, b):
        return (a - b) % options.nodes in (1, options.nodes - 1)

    while now < options.years * _YEAR:
        now += generator.expovariate(1 / options.death_seconds)
        while recent and recent[0][0] < now - old_seconds:
            recent.popleft()
        node = generator.randrange(options.nodes)
        young += any(neighbours(node, other) for at, other in recent if at > now - young_seconds)
        dead = [other for _, other in recent]
        old += any(
            (neighbours(a, b) or neighbours(a, node) or neighbours(b, node))
            and generator.random() < shares_a_pack
            for index, a in enumerate(dead)
            for b in dead[:index]
        )
        recent.append((now, node))
    return young, old


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=800)
    parser.add_argument("--death-seconds", type=float, default=180, help="between deaths")
    parser.add_argument("--young-gb", type=float, default=10, help="live on a node, two copies")
    parser.add_argument("--old-gb", type=float, default=150, help="live on a node, three copies")
    parser.add_argument("--gb-per-second", type=float, default=1, help="that a node can send")
    parser.add_argument("--years", type=float, default=20)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    for name, count in zip(("young", "old"), losses(options), strict=True):
        gap = f"one every {options.years * 365 / count:,.1f} days" if count else "none"
        print(f"{name} packs: {count} losses in {options.years:g} years, {gap}")


if __name__ == "__main__":
    main()
