"""Starting the process that a node forks a job's workers from; see `tessel.worker.__main__`.

Its imports take longer than all else in a short job. It learns of its job only after them, so a
node that is sure to get a job can start one in advance.
"""

import os
import socket
import subprocess
import sys
from typing import NamedTuple

from tessel.intercept.preload import with_preload
from tessel.protocol.environment import at_start
from tessel.protocol.work import Setup

_TEMPLATE, _CHOICE = b"tessel.worker", b"tessel.worker.choice"


class Template(NamedTuple):
    process: "subprocess.Popen[bytes]"
    control: socket.socket  #: The first packet names the job's folder.
    environment: dict[bytes, bytes]


_spares: list[Template] = []


def command(python: bytes, control: int, module: bytes = _TEMPLATE) -> list[bytes]:
    return [python, b"-P", b"-m", module, b"%d" % control]


def start_spare(scripts: dict[bytes, bytes]) -> None:
    _spares.append(_start(with_preload(at_start(scripts))))


def start(setup: Setup) -> Template:
    """Return a new template, in the script's own Python if this machine has that."""
    environment = at_start(setup.environment)
    scripts = setup.python, at_start(setup.environment, is_scripts_python=True)
    if scripts != (os.fsencode(sys.executable), environment) or can_change_group(setup):
        return _start(dict(os.environb), _CHOICE)
    environment = with_preload(environment)
    if _spares and _spares[-1].environment == environment:
        return _spares.pop()
    return _start(environment)


def can_change_group(setup: Setup) -> bool:
    return setup.group != os.getegid() and setup.group in os.getgroups()


def _start(environment: dict[bytes, bytes], module: bytes = _TEMPLATE) -> Template:
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with theirs:
        process = subprocess.Popen(
            command(os.fsencode(sys.executable), theirs.fileno(), module),
            env=environment,
            pass_fds=[theirs.fileno()],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            process_group=0,  # So that it outlives a kill of the node's group, to clean up.
        )
    return Template(process, ours, environment)
