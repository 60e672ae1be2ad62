"""A function logs to a file, ends it with a total, and lets Python close it."""

import logging

from tessel import task

log = logging.getLogger("study")


@task
def member(k):
    return k * k


def experiment(name):
    file = open(name, "w")
    handler = logging.StreamHandler(file)
    log.addHandler(handler)
    log.warning("starting")
    total = sum([member(k) for k in range(3)])
    log.removeHandler(handler)
    file.write(f"total {total}\n")


experiment("control.log")
print(open("control.log").read())
