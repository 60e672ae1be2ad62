"""Fixing the seed of strings' hashes. It comes before all slow imports, which it would repeat."""

import os
import sys


def fix() -> None:
    """Start the interpreter again, unless its seed is fixed already.

    A loop over a set of strings must submit its tasks in the same order when the job resumes.
    """
    if "PYTHONHASHSEED" not in os.environ and not sys.flags.ignore_environment:
        os.execve(
            sys.executable,
            [sys.executable, *sys.orig_argv[1:]],
            {**os.environ, "PYTHONHASHSEED": "0"},
        )
