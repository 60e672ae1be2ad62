"""A task saves in a multiprocessing.Process, which Python joins at exit. The argument `control` joins it."""

import multiprocessing
import sys
import time

import tessel


def save(out):
    with open(out, "w") as file:
        print("first half", file=file, flush=True)
        time.sleep(1)
        print("second half", file=file)


@tessel.task
def member(out: tessel.WriteFile, join):
    saver = multiprocessing.get_context("fork").Process(target=save, args=(out,))
    saver.start()
    time.sleep(0.3)
    if join:
        saver.join()


member("out", bool(sys.argv[1:]))
