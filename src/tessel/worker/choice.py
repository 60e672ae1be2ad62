"""Chooses the Python of a job's template, and becomes that template; see `tessel.worker.__main__`.

It starts in the node's Python. The script's own is taken if it runs on this machine. Without a
shared file system its path may lead nowhere, or to another installation, so it is asked what it
has. The node's stands in if that is nearer to the script's, and the template refuses the job if it
is not near enough.
"""

import grp
import os
import shlex
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import msgspec

from tessel.intercept.preload import LIBRARY, with_preload
from tessel.launch.templates import can_change_group, command
from tessel.protocol import template
from tessel.protocol.environment import at_start
from tessel.protocol.work import Setup
from tessel.values.setup import scripts_software, software

_ANSWER_MARK = b"\0"  # An installation may print something of its own as it starts.


class _Installation(msgspec.Struct):
    library: bytes
    versions: dict[str, str]


def describe() -> None:
    ours = msgspec.json.encode(_Installation(os.fsencode(LIBRARY), software()))
    sys.stdout.buffer.write(_ANSWER_MARK + ours + _ANSWER_MARK)


def _ask(python: bytes, environment: dict[bytes, bytes]) -> _Installation | str:
    """Return what a Python has, or why it is of no use."""
    source = f"from {__spec__.name} import describe; describe()"
    try:
        asked = subprocess.run([python, "-P", "-c", source], env=environment, capture_output=True)
    except OSError as error:
        return str(error.strerror)
    if asked.returncode or asked.stdout.count(_ANSWER_MARK) < 2:
        last_line = asked.stderr.decode(errors="replace").strip().rpartition("\n")[2]
        return last_line[:300] or f"exit status {asked.returncode}"
    return msgspec.json.decode(asked.stdout.split(_ANSWER_MARK)[-2], type=_Installation)


def _start_again_in(group: int) -> None:
    """Only `sg` can do that for us. It drops these variables, and a site may forbid it."""
    kept = [f"{k}={v}" for k, v in os.environ.items() if k in ("TMPDIR", "LD_LIBRARY_PATH")]
    with suppress(KeyError, OSError):
        sg = ["sg", grp.getgrgid(group).gr_name, "-c"]
        if subprocess.run([*sg, "id -g"], capture_output=True).stdout == b"%d\n" % group:
            os.execvp("sg", [*sg, shlex.join(["exec", "env", *kept, *sys.orig_argv])])


def main() -> None:
    node = socket.socket(fileno=int(sys.argv[1]))
    if not (folder := node.recv(template.MAX_PACKET_BYTES, socket.MSG_PEEK)):
        return
    setup = msgspec.msgpack.decode(Path(os.fsdecode(folder), "setup").read_bytes(), type=Setup)
    if setup.group is not None and can_change_group(setup):
        _start_again_in(setup.group)
    wanted, ours, start = scripts_software(setup), software(), os.open(".", os.O_PATH)
    with suppress(OSError):  # PYTHONPATH may be relative.
        os.chdir(setup.directory)
    environment = at_start(setup.environment, is_scripts_python=True)
    theirs = _ask(setup.python, environment)
    if isinstance(theirs, str):
        remark = f"does not start there ({theirs})"
    elif len(wanted.items() - theirs.versions.items()) > len(wanted.items() - ours.items()):
        remark = "is another installation there"
    elif (release := theirs.versions.get("tessel")) == ours.get("tessel"):
        environment = with_preload(environment, os.fsdecode(theirs.library))
        os.execve(setup.python, command(setup.python, node.fileno()), environment)
    elif release == wanted.get("tessel"):
        reason = f"the script has tessel {release}, but this node has tessel {ours.get('tessel')}"
        node.send(template.encode(template.Unprepared(f"{reason}. Install the node's release")))
        return
    else:
        remark = f"has tessel {release} there"
    os.fchdir(start)
    python = setup.python.decode(errors="replace")
    remark = f"The script's own Python, {python}, {remark}; put it where the nodes can run it"
    words = [*command(os.fsencode(sys.executable), node.fileno()), remark.encode()]
    os.execve(sys.executable, words, with_preload(at_start(setup.environment)))


if __name__ == "__main__":
    with suppress(ConnectionError):  # The job has left the node already.
        main()
