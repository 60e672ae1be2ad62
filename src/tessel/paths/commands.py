"""Child programs that are known to touch only the paths that they are given, and to print nothing.

Any other program may use any file, so it waits for every task. One of these is reported as the
operations of the standard library that would do the same, and waits only as they would. So the
table only chooses how long to wait: what it lacks waits for all, and the real program always runs.
"""

import os
import re
import shlex
import shutil
from collections.abc import Iterator
from typing import Any, NamedTuple

from tessel.paths.merge import is_folder

Event = tuple[str, tuple[Any, ...]]

_OPTIONS = {
    "chmod": "",
    "cp": "afpRr",
    "ln": "fns",
    "mkdir": "p",
    "mv": "f",
    "rm": "fRr",
    "rmdir": "",
}
#: Nothing that a shell would expand or redirect.
_PLAIN_TEXT = re.compile(r"""[\w./=+:,@% '"-]+""")
_SHELLS = "/bin/sh", "/bin/bash", "sh", "bash"


class Command(NamedTuple):
    program: str
    options: str
    paths: list[str]


def parse(words: Any) -> list[Command] | None:
    """Return what a line of the shell, or a program's arguments, runs, if all of it is known."""
    try:
        if isinstance(words, str | bytes):
            lines = re.split("&&|;", os.fsdecode(words))
            if not all(map(_PLAIN_TEXT.fullmatch, lines)):
                return None
            found = [_command(shlex.split(line)) for line in lines]
        elif len(words := list(map(os.fsdecode, words))) == 3 and words[0] in _SHELLS:
            return parse(words[2]) if words[1] == "-c" else None
        else:
            found = [_command(words)]
    except (TypeError, ValueError):
        return None
    return [each for each in found if each] if all(found) else None


def started_by(event: str, arguments: tuple[Any, ...]) -> list[Command] | None:
    """The same for an event of `hooks.SPAWNS`."""
    match event, arguments:
        case "os.system", (line,):
            return parse(line)
        case "subprocess.Popen", (program, [first, *rest], None, None) if program == first:
            return parse([first, *rest])
        case "os.posix_spawn", (program, [first, *rest], _) if program == first:
            return parse([first, *rest])
        case "_posixsubprocess.fork_exec", (_, words, _) if parse(words):
            # From Python 3.14. It follows "subprocess.Popen", which has told of every path.
            return [Command("", "", [])]
    return None


def events_of(commands: list[Command]) -> Iterator[Event]:
    """Each event is to be dealt with before the next is asked for, as it may publish a path."""
    for program, options, paths in commands:
        if program in ("cp", "ln", "mv"):
            *sources, last = paths
            yield "tessel.stat", (last, None)
            is_into = os.path.isdir(last) and not ("n" in options and os.path.islink(last))
            for source in sources:
                name = os.path.basename(source.rstrip("/"))
                yield from _transfer(program, source, f"{last}/{name}" if is_into else last)
        else:
            for path in paths[program == "chmod" :]:
                yield from _change(program, path)


def _command(words: list[str]) -> Command | None:
    program = os.path.basename(words[0]) if words else ""
    if program not in _OPTIONS:
        return None
    options = "".join(word[1:] or "-" for word in words[1:] if word.startswith("-"))
    paths = [word for word in words[1:] if not word.startswith("-")]
    is_systems = os.path.dirname(shutil.which(words[0]) or "") in ("/bin", "/usr/bin")
    is_whole = len(paths) > (program in ("chmod", "cp", "ln", "mv")) and all(paths)
    if not (is_systems and is_whole and set(options) <= set(_OPTIONS[program])):
        return None
    return None if program == "ln" and "s" not in options else Command(program, options, paths)


def _change(program: str, path: str) -> Iterator[Event]:
    if program == "mkdir":
        if (folder := os.path.dirname(path.rstrip("/"))) and not os.path.isdir(folder):
            yield from _change(program, folder)
        yield "tessel.mkdir", (path, 0o777, -1)
    elif program == "rm":
        yield "shutil.rmtree", (path, None)
        for name in os.listdir(path) if is_folder(path) else ():
            yield from _change(program, f"{path}/{name}")
        yield "os.rmdir" if is_folder(path) else "os.remove", (path, -1)
    elif program == "rmdir":
        yield "os.rmdir", (path, -1)
    else:
        yield "os.chmod", (path, 0, -1)


def _transfer(program: str, source: str, target: str) -> Iterator[Event]:
    if program == "mv":
        yield "os.rename", (source, target, -1, -1)
    elif program == "ln":
        yield "os.remove", (target, -1)
        yield "os.symlink", (source, target, -1)
    else:
        yield "open", (source, None, os.O_RDONLY)
        if not is_folder(source):
            yield "open", (target, None, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
            return
        yield "os.listdir", (source,)
        yield "tessel.mkdir", (target, 0o777, -1)
        for name in os.listdir(source):
            yield from _transfer(program, f"{source}/{name}", f"{target}/{name}")
