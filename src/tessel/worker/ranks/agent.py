"""What an MPI launcher runs in place of ssh: `agent.py SOCKET [OPTION]... HOST COMMAND...`.

It is run by its path, and imports nothing of Tessel's.
"""

import itertools
import marshal
import os
import resource
import signal
import socket
import sys


def _settings() -> tuple[int, dict[int, int], int, list[int]]:
    """Return what a child on this machine would inherit, besides its variables and directory."""
    kinds = [kind for name, kind in vars(resource).items() if name.startswith("RLIMIT_")]
    numbers = signal.valid_signals() - {signal.SIGPIPE, signal.SIGXFSZ}  # Python ignores those.
    return (
        os.umask(0o077),
        {kind: resource.getrlimit(kind)[0] for kind in kinds},
        os.getpriority(os.PRIO_PROCESS, 0),
        [int(number) for number in numbers if signal.getsignal(number) == signal.SIG_IGN],
    )


if __name__ == "__main__":
    host, *command = itertools.dropwhile(lambda word: word.startswith("-"), sys.argv[2:])
    with socket.socket(socket.AF_UNIX) as hub:
        hub.connect(sys.argv[1])
        program = " ".join(command), dict(os.environ), os.getcwd(), *_settings()
        hub.sendall(marshal.dumps((host, *program)))
        sys.exit(ord(hub.recv(1) or b"\xff"))
