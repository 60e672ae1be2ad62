"""Starting the process that a node forks a job's workers from; see `tessel.worker.__main__`.

Its imports take longer than all else in a short job. It learns of its job only after them, so a
node that is sure to get a job can start one in advance.
"""

import socket
import subprocess
import sys
from typing import NamedTuple

from tessel.intercept.preload import with_preload
from tessel.protocol.environment import at_start


class Template(NamedTuple):
    process: "subprocess.Popen[bytes]"
    control: socket.socket  #: The first packet names the job's folder.
    environment: dict[bytes, bytes]


_spares: list[Template] = []


def start_spare(scripts: dict[bytes, bytes]) -> None:
    _spares.append(_start(at_start(scripts)))


def start(scripts: dict[bytes, bytes]) -> Template:
    """Return a new template, for a script that has this environment."""
    environment = at_start(scripts)
    if _spares and _spares[-1].environment == environment:
        return _spares.pop()
    return _start(environment)


def _start(environment: dict[bytes, bytes]) -> Template:
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with theirs:
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", "tessel.worker", str(theirs.fileno())],
            env=with_preload(environment),
            pass_fds=[theirs.fileno()],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            process_group=0,  # So that it outlives a kill of the node's group, to clean up.
        )
    return Template(process, ours, environment)
