"""Hosts files, in the forms that people and schedulers write them."""

import re
from dataclasses import dataclass
from pathlib import Path

from tessel.wire.cluster import ClusterError
from tessel.wire.sizes import parse_size

MAX_MACHINES = 10_000
_MACHINE = re.compile(r"(?:(\w[\w.-]*)@)?(\w[\w.-]*)", re.ASCII)
_RANGE = re.compile(r"\[(\d+)-(\d+)\]")
_EXAMPLE = "write one machine a line, such as `ann@node[01-16] slots=64 memory=200GB`"


@dataclass
class Machine:
    name: str  #: As ssh or Slurm knows it.
    slots: int = 0  #: 0 means as many as it has.
    memory: int = 0


def read_hosts(path: Path) -> list[Machine]:
    """Return the machines in order. One listed n times gets n slots, as schedulers mean it."""
    try:
        lines = path.read_text(encoding="utf-8-sig").splitlines()
    except UnicodeDecodeError:
        raise ClusterError(f"{path} is not UTF-8 text") from None
    machines: dict[str, Machine] = {}
    for number, line in enumerate(lines, 1):
        try:
            for machine in _parse_line(line.partition("#")[0]):
                known = machines.setdefault(machine.name.lower(), machine)
                if known is not machine:
                    known.slots = (known.slots or 1) + (machine.slots or 1)
            if len(machines) > MAX_MACHINES:
                raise ValueError(f"a cluster is limited to {MAX_MACHINES} machines")
        except ValueError as error:
            raise ClusterError(f"{path}, line {number}: {error}") from None
    if not machines:
        raise ClusterError(f"{path} names no machine; {_EXAMPLE}")
    return list(machines.values())


def _parse_line(line: str) -> list[Machine]:
    words = re.sub(r"\s*=\s*", "=", line).split()
    if not words:
        return []
    pattern, colon, count = words[0].partition(":")
    slots = memory = 0
    for word in [count, *words[1:]] if colon else words[1:]:
        option, _, value = word.lower().rpartition("=")
        if option in ("", "slots") and value.isdecimal() and int(value):
            slots = int(value)
        elif option == "memory":
            memory = parse_size(value)
        else:
            raise ValueError(f"{word!r} is not understood; {_EXAMPLE}")
    names = _expand(pattern)
    if not all(map(_MACHINE.fullmatch, names)):
        raise ValueError(f"{pattern!r} is not a machine's name; {_EXAMPLE}")
    return [Machine(name, slots, memory) for name in names]


def _expand(pattern: str) -> list[str]:
    match = _RANGE.search(pattern)
    if match is None:
        return [pattern]
    first, last = int(match[1]), int(match[2])
    if not first <= last < first + MAX_MACHINES:
        raise ValueError(f"{match[0]} must count upwards, through at most {MAX_MACHINES} machines")
    before, after = pattern[: match.start()], pattern[match.end() :]
    return [f"{before}{number:0{len(match[1])}}{after}" for number in range(first, last + 1)]
