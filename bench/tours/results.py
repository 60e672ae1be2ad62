"""Time many finished results on their way to the script and to one task.

tessel up --cluster DIR --nodes 3 --slots 1
tessel run --cluster DIR bench/tours/results.py 400000 [numbers script task]
"""

import sys
import time

import numpy as np

import tessel
from tessel import task

COUNT, CELLS = int(sys.argv[1]), 250


@task
def number(member):
    return member + 0.5


@task
def field(member):
    return np.full(CELLS, member + 0.5)


def add_up(fields):
    return sum(float(each[-1]) for each in fields)


def finished(function):
    results = [function(member) for member in range(COUNT)]
    tessel.barrier()
    return results


def measure(name, gather, results):
    began, spent = time.perf_counter(), time.process_time()
    assert gather(results) == COUNT**2 / 2
    seconds, spent = time.perf_counter() - began, time.process_time() - spent
    print(f"{name}: {seconds:.2f} s, {spent:.2f} s of the script's core", flush=True)


ways = sys.argv[2:] or ["numbers", "script", "task"]
if "numbers" in ways:
    measure("numbers", lambda results: sum(tessel.sync(results)), finished(number))
if "script" in ways:
    measure("script", lambda results: add_up(tessel.sync(results)), finished(field))
if "task" in ways:
    measure("task", lambda results: tessel.sync(task(add_up)(results)), finished(field))
