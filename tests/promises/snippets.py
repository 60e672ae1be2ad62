"""Runs a few lines as a script."""

import textwrap

from tests.support.scripts import write_files

HEADER = """
import gc, os, sys, time
import numpy as np
import tessel
from tessel import Accumulate, ReadWrite, task
"""


def run(runner, folder, body, window="768MB", args=(), stdin=""):
    write_files(folder, {"script.py": HEADER + textwrap.dedent(body)})
    return runner.run(folder, options=["--window", window], args=args, stdin=stdin)
