"""The script's own loops, as multiples of the time that the same text takes as plain code."""

import math
import time
import types
from pathlib import Path

from stopwatch import Run

import tessel


def numbers(count):
    total = 0.0
    for at in range(count):
        total += math.sin(at * 0.1) * max(at, 3) + abs(total) % 3
    return total


def lists(count):
    heights, rate = [float(at) for at in range(100)], [0.25]
    for _ in range(count // 100):
        for at in range(1, 99):
            heights[at] += rate[0] * (heights[at - 1] - heights[at] * 2 + heights[at + 1])
    return heights[50]


def text(count):
    seen = {}
    for at in range(count):
        name = f"m{at % 500:03d}_{at % 7}.nc"
        member = name.split("_")[0]
        seen[member] = seen.get(member, 0) + len(name)
    return len(seen)


def objects(count):
    class Point:
        def __init__(self, x):
            self.x = x

        def add(self, other):
            return Point(self.x + other.x)

    total, step = Point(0), Point(1)
    for _ in range(count):
        total = total.add(step)
    return total.x


def seconds(loop):
    begin = time.thread_time()
    loop(run.size)
    return time.thread_time() - begin


run, loops = Run(), (numbers, lists, text, objects)
tessel.barrier()
as_written = {
    code.co_name: types.FunctionType(code, globals())
    for code in compile(Path(__file__).read_text(), __file__, "exec").co_consts
    if isinstance(code, types.CodeType)
}
run.start()
ratios = {}
for loop in loops:
    turns = [(seconds(loop), seconds(as_written[loop.__name__])) for _ in range(9)]
    ratios[loop.__name__] = min(own for own, _ in turns) / min(plain for _, plain in turns)
run.stop()
run.finish([loop(1000) for loop in loops], **ratios)
