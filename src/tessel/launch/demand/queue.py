"""One job's allocations in Slurm's queue. They share a name, which lasts from run to run."""

import math
import os
import re
import shlex
import socket
import subprocess
from contextlib import suppress
from typing import NamedTuple

import xxhash

from tessel.launch.network import own_address
from tessel.launch.processes import members_command
from tessel.net.cluster import Cluster
from tessel.protocol.supply import outlives_a_machine
from tessel.protocol.wording import harmless
from tessel.system.errors import ClusterError

_ANSWER_SECONDS = 120.0
_TRIED_ADDRESSES = 4
#: These would hide jobs from us, or undo what `requests` insists on.
_UPSETTING = re.compile(r"(SQUEUE|SCANCEL|SINFO)_|SBATCH_(ARRAY_INX|WAIT|NO_KILL|CLUSTERS)$")
#: Inside a job, these describe that one, and would be handed on to ours.
_OF_A_JOB = re.compile(r"SLURM_(?!CONF|JWT)|SRUN_|.*_VISIBLE_DEVICES$")
_PASSING = re.compile("Unable to contact|timed out|temporarily|Zero Bytes")


class Unanswered(ClusterError):
    """Slurm is down or busy. What was asked may have been done all the same."""


class Entry(NamedTuple):
    state: str
    left: float
    limit: float
    start: str  #: Expected, for one that is pending.
    partitions: str
    reason: str


class Queue:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        label = cluster.path.name.rpartition("-")[0][-16:].strip("-.")
        self.name = f"tessel-{label}-{xxhash.xxh64_hexdigest(bytes(cluster.path.resolve()))[:12]}"
        self._ours = f"--name={self.name}", f"--user={os.getuid()}"

    def submit(self, options: list[str], ticket: str, nodes: list[str]) -> str:
        """Return the new allocation's id. The user's options never pass through a shell."""
        log = shlex.quote(str(self._cluster.log_file("slurm").with_suffix("")))
        command = shlex.join(members_command(self._cluster, "batch", ticket, *nodes))
        script = f'#!/bin/sh\nexec {command} >>{log}-"$SLURM_JOB_ID".log 2>&1\n'
        ours = "--parsable", "--no-requeue", "--chdir=/", f"--job-name={self.name}"
        sparing = ["--no-kill"] if outlives_a_machine(len(nodes)) else []
        # The last use of an option counts, unless a word of the user's ends the options.
        words = "--output=/dev/null", *ours, *options, *ours, *sparing, f"--nodes={len(nodes)}"
        said = _run("sbatch", *words, given=script)
        if not (ids := re.findall(r"^(\d+)(?:;.*)?$", said, re.MULTILINE)):
            raise ClusterError(f"sbatch gave no job's number: {_in_one_line(said)[:200]}")
        return str(ids[-1])

    def entries(self) -> dict[str, Entry]:
        """Those that have ended stay for some minutes."""
        columns = "--format=%A|%T|%L|%l|%S|%P|%r"
        listing = _run("squeue", "--noheader", "--all", "--states=all", *self._ours, columns)
        rows = (line.split("|", 6) for line in listing.splitlines() if line.count("|") >= 6)
        return {
            job: Entry(state, _seconds(left), _seconds(limit), *rest)
            for job, state, left, limit, *rest in rows
        }

    def cancel(self, *jobs: str) -> None:
        """With none named, cancel all."""
        _run("scancel", "--quiet", *(jobs or self._ours))


def address_for_nodes() -> str:
    """Return ours on the network of Slurm's machines. Login machines have public ones too."""
    for address in _run("sinfo", "--noheader", "--Node", "--format=%o").split()[:_TRIED_ADDRESSES]:
        with suppress(ClusterError):  # A machine in a cloud has none until it starts.
            return own_address([address])
    return own_address([socket.gethostname()])


def _seconds(text: str) -> float:
    """Slurm writes INVALID for the time that is left after a walltime."""
    if not text[:1].isdigit():
        return 0.0 if text == "INVALID" else math.inf
    parts = map(int, reversed(re.split("[-:]", text)))
    return sum(part * unit for part, unit in zip(parts, (1, 60, 3600, 86400), strict=False))


def _in_one_line(text: str) -> str:
    return harmless("; ".join(re.sub(r"(?m)^\w+: (error: )?", "", text).strip().splitlines()))


def _run(*command: str, given: str = "") -> str:
    unwanted = [_UPSETTING, *([_OF_A_JOB] if "SLURM_JOB_ID" in os.environ else [])]
    environment = {k: v for k, v in os.environ.items() if not any(p.match(k) for p in unwanted)}
    try:
        result = subprocess.run(
            command,
            input=os.fsencode(given),
            env=environment,
            capture_output=True,
            timeout=_ANSWER_SECONDS,
        )
    except FileNotFoundError:
        raise ClusterError(
            f"--slurm needs {command[0]}, which is not on PATH; run this on a login machine"
        ) from None
    except (subprocess.TimeoutExpired, OSError) as error:
        cause = error.strerror if isinstance(error, OSError) else "no answer"
        raise Unanswered(f"{command[0]}: {cause}") from None
    if result.returncode:
        said = _in_one_line(result.stderr.decode(errors="replace"))
        raise (Unanswered if _PASSING.search(said) else ClusterError)(f"{command[0]}: {said}")
    return result.stdout.decode(errors="replace")
