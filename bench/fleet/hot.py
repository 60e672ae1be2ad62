"""One huge version, read on every node, beside the time of one copy from node to node.

Arguments: the version's bytes, the number of readers, the cluster's nodes, and a node's slots.
"""

import json
import os
import platform
import sys
import time

import numpy as np

import tessel

size, readers, nodes, slots = map(int, sys.argv[1:])
HOLD_SECONDS = 5  # So that no node is free for a second round before every node has a first.


@tessel.task
def make(seed):
    return np.arange(seed, seed + size // 8, dtype=np.uint64)


def read(array, place):
    began = time.time()
    time.sleep(HOLD_SECONDS)
    return int(array[place]), began, (platform.node(), os.getppid())


def spread(seed, count, cores):
    """Return the seconds until a reader had begun on each node that got one, and their number."""
    reader, array = tessel.task(cores=cores)(read), make(seed)
    tessel.sync([reader(range(count), place) for place in range(count)])  # Starts the workers.
    tessel.barrier()
    places, called, firsts = range(0, size // 8, size // 8 // count)[:count], time.time(), {}
    results = tessel.sync([reader(array, place) for place in places])
    assert [value for value, _, _ in results] == [seed + place for place in places]
    for _, began, node in results:
        firsts[node] = min(firsts.get(node, began), began)
    return {"seconds": max(firsts.values()) - called, "nodes": len(firsts)}


# Two nodes hold a version, so the third reader needs one copy.
print(json.dumps({"one_copy": spread(1, 3, slots)}), flush=True)
print(json.dumps({"everywhere": spread(2, readers, max(1, slots * nodes // readers))}))
