"""A 4 x 4 grid of 2 MB tiles, whose steps each read the edges of four neighbours."""

import numpy as np
from stopwatch import Run, pause

import tessel
from tessel import ReadWrite

SIDE, POINTS = 4, 512


@tessel.task(returns=4)
def advance(tile: ReadWrite[np.ndarray], north, south, west, east, seconds):
    pause(seconds)
    tile[0] = (tile[1] + north) / 2
    tile[-1] = (tile[-2] + south) / 2
    tile[:, 0] = (tile[:, 1] + west) / 2
    tile[:, -1] = (tile[:, -2] + east) / 2
    return tile[0].copy(), tile[-1].copy(), tile[:, 0].copy(), tile[:, -1].copy()


run = Run()
random = np.random.default_rng(run.seed)
places = [(row, column) for row in range(SIDE) for column in range(SIDE)]
tiles = {place: random.random((POINTS, POINTS)) for place in places}
edges = dict.fromkeys(places, (0.0, 0.0, 0.0, 0.0))
run.start()
for _ in range(run.size):
    edges = {
        (row, column): advance(
            tiles[row, column],
            edges[(row - 1) % SIDE, column][1],
            edges[(row + 1) % SIDE, column][0],
            edges[row, (column - 1) % SIDE][3],
            edges[row, (column + 1) % SIDE][2],
            run.seconds,
        )
        for row, column in places
    }
tessel.sync(tiles)
run.stop()
tasks = len(places) * run.size
run.rate(tasks, tasks * run.seconds, run.size * run.seconds)
run.finish(list(tiles.values()))
