"""The cluster that a benchmark runs on."""

import os
import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from tessel.cli.survey import NodeState, survey
from tessel.net.cluster import Cluster

TESSEL = (sys.executable, "-m", "tessel")


class BenchmarkFailed(Exception):
    """A run crashed, ran out of time or gave a wrong answer."""


@contextmanager
def fresh_cluster(path: Path, options: Sequence[str]) -> Iterator[Path]:
    """Start a cluster with these options of `tessel up`, and stop it afterwards."""
    try:
        _tessel("up", "--cluster", str(path), *options)
        yield path
    finally:
        if Cluster(path).exists():
            _tessel("down", "--cluster", str(path))


def live_nodes(path: Path) -> list[NodeState]:
    """Return what `tessel status` would, without the cost of a process for each look."""
    return [node for node in survey(Cluster(path)).nodes if node.ready]


def _tessel(*words: str) -> None:
    env = os.environ | {"TESSEL_RESTART": "no"}  # A node that a benchmark kills stays dead.
    done = subprocess.run([*TESSEL, *words], capture_output=True, text=True, env=env)
    if done.returncode:
        raise BenchmarkFailed(f"tessel {words[0]} failed:\n{done.stderr}")
