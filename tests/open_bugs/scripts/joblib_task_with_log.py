"""A member logs to its declared log file and uses joblib. The argument `control` uses no pool."""

import logging
import sys

import tessel


@tessel.task
def member(log: tessel.WriteFile, jobs):
    from joblib import Parallel, delayed

    logging.basicConfig(filename=log, force=True)
    logging.warning("%s", Parallel(jobs)(delayed(abs)(-n) for n in range(3)))


member("member.log", 1 if sys.argv[1:] else 2)
print(open("member.log").read())
