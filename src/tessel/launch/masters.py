"""Starting a run's master; see `tessel.master.__main__`.

It learns of its job only after its imports, so the script starts it before its own.
"""

import socket
import subprocess
import sys
from typing import NamedTuple

_SOCKET_BYTES = 2 * 2**20


class Master(NamedTuple):
    process: "subprocess.Popen[bytes]"
    line: socket.socket  #: The process ends when this closes.


def start(*, is_dry: bool = False) -> Master:
    module = "tessel.master.dry" if is_dry else "tessel.master"
    ours, theirs = socket.socketpair()
    # As much as the system allows, so that calls go on while the master forms large units.
    ours.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SOCKET_BYTES)
    with theirs:
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", module, str(theirs.fileno())],
            pass_fds=[theirs.fileno()],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            process_group=0,  # Ctrl-C is for the script, which then ends the master.
        )
    return Master(process, ours)
