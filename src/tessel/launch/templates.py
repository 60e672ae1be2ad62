"""Starting the process that a node forks a job's workers from; see `tessel.worker.__main__`.

Its imports take longer than all else in a short job. It learns of its job only after them, so a
node that is sure to get a job can start one in advance.
"""

import os
import socket
import subprocess
import sys
from typing import NamedTuple


class Template(NamedTuple):
    process: "subprocess.Popen[bytes]"
    control: socket.socket  #: The first packet names the job's folder.
    environment: dict[str, str]


_spares: list[Template] = []


def start_spare(environment: dict[str, str]) -> None:
    _spares.append(_start(environment))


def start(environment: dict[str, str]) -> Template:
    """Return a new template, whose environment is this process's with these changes."""
    if _spares and _spares[-1].environment == environment:
        return _spares.pop()
    return _start(environment)


def _start(environment: dict[str, str]) -> Template:
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with theirs:
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", "tessel.worker", str(theirs.fileno())],
            env=os.environ | environment,
            pass_fds=[theirs.fileno()],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            process_group=0,  # So that it outlives a kill of the node's group, to clean up.
        )
    return Template(process, ours, environment)
