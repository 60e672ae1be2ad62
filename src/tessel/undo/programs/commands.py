"""What makes two commands equal: their words, directory, environment and the like."""

import ctypes
import hashlib
import itertools
import os
import posix  # The script's process wraps `os.stat`.
import re
from collections import Counter
from collections.abc import Iterable, Mapping
from stat import S_ISDIR
from typing import Any, NamedTuple

import xxhash

from tessel.protocol.variables import ignored_variables
from tessel.undo import files

INHERITED = -1
_VARIABLE = re.compile(rb"\b[A-Z][A-Z0-9_]{2,}\b")
_NOTED = "/.tessel-variables/"  # By `intercept/logins.c`.
_SEARCHED_BYTES = 4 * 2**20


class Sink(NamedTuple):
    descriptor: int = INHERITED
    is_scripts: bool = False  #: A pipe that only the script reads.


class Command(NamedTuple):
    words: list[bytes]
    environment: dict[bytes, bytes]
    settings: tuple[Any, ...] = ()  #: All else that it is started with, as text and numbers.
    stdin: int | None = 0  #: None if the settings have all of its input.
    sinks: tuple[Sink, Sink] = Sink(), Sink()
    keeps_descriptors: bool = False
    is_awaited: bool = True  #: The thread that starts it does nothing until it has ended.
    folder: str = ""  #: Where it starts, if not here.
    program: str = ""  #: Unless a shell finds that.

    def first_looks(self) -> list[str]:
        """Return the paths that decide what starts. The observer sees it only from then on."""
        folder = os.path.join(os.getcwd(), self.folder) if self.folder else os.getcwd()
        places = [""] if "/" in self.program else os.get_exec_path(self.environment)  # type: ignore[arg-type]
        found = [folder]
        for place in places if self.program else ():
            found.append(os.path.join(folder, place, self.program))
            if posix.access(found[-1], os.X_OK) and not S_ISDIR(posix.stat(found[-1]).st_mode):
                break
        return found


class Names:
    """Variables that only describe a login or an allocation are left out, as they are for tasks."""

    def __init__(self) -> None:
        self._first = _own_environment()
        self._ignored = ignored_variables(self._first, ())
        self._counts: Counter[str] = Counter()

    def next_for(self, command: Command, surroundings: object) -> str:
        """Return a name that is the same for the nth equal command of any run."""
        variables = sorted(
            (name, value)
            for name, value in command.environment.items()
            if value != self._first.get(name) or not self._ignored.fullmatch(os.fsdecode(name))
        )
        parts = command.words, os.getcwd(), variables, _umask(), command.settings, surroundings
        digest = xxhash.xxh3_128_hexdigest(ascii(parts).encode())
        self._counts[digest] += 1
        return f"{digest}.{self._counts[digest]}"

    def mentioned(self, command: Command, read: Iterable[str], looks: Iterable[str]) -> list[bytes]:
        """Return those left out that count after all, since a file such as a script names them."""
        names, room = set(_VARIABLE.findall(b" ".join(command.words))), _SEARCHED_BYTES
        names.update(_VARIABLE.findall(ascii(command.settings).encode()))
        names.update(os.fsencode(p[len(_NOTED) :]) for p in looks if p.startswith(_NOTED))
        for size, path in sorted((posix.stat(path).st_size, path) for path in read):
            if (room := room - size) < 0:
                break
            names.update(_VARIABLE.findall(b"".join(files.read(path, 0, size))))
        return sorted(name for name in names if self._ignored.fullmatch(name.decode()))


def environment_of(given: Mapping[Any, Any] | None) -> dict[bytes, bytes]:
    if given is None:
        return _own_environment()
    return {os.fsencode(name): os.fsencode(value) for name, value in given.items()}


def digest_of(names: list[bytes], command: Command) -> str:
    """No value is stored, since it may be a secret."""
    return hashlib.sha256(ascii(list(map(command.environment.get, names))).encode()).hexdigest()


def _own_environment() -> dict[bytes, bytes]:
    """`os.environ` lacks what `putenv` and compiled code have set."""
    pairs = ctypes.POINTER(ctypes.c_char_p).in_dll(ctypes.CDLL(None), "environ")
    lines = itertools.takewhile(bool, map(pairs.__getitem__, itertools.count())) if pairs else ()
    return {name: value for name, _, value in (line.partition(b"=") for line in lines)}


def _umask() -> list[bytes]:
    """The system call would have to change it, under other threads."""
    with open("/proc/self/status", "rb") as status:
        return re.findall(rb"Umask:\s*(\d+)", status.read())
