"""What an MPI launcher runs in place of ssh: `agent.py SOCKET [OPTION]... HOST COMMAND...`.

It is run by its path, and imports nothing of Tessel's.
"""

import itertools
import marshal
import os
import socket
import sys

if __name__ == "__main__":
    host, *command = itertools.dropwhile(lambda word: word.startswith("-"), sys.argv[2:])
    with socket.socket(socket.AF_UNIX) as hub:
        hub.connect(sys.argv[1])
        hub.sendall(marshal.dumps((host, " ".join(command), dict(os.environ), os.getcwd())))
        sys.exit(ord(hub.recv(1) or b"\xff"))
