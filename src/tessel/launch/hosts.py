"""Hosts files, in the forms that people and schedulers write them."""

import itertools
import math
import re
from dataclasses import dataclass
from pathlib import Path

from tessel.wire.cluster import ClusterError
from tessel.wire.sizes import MAX_SLOTS, parse_size

MAX_MACHINES = 10_000
_MACHINE = re.compile(r"(?:(\w[\w.-]*)@)?(\w[\w.-]*)", re.ASCII)
_NUMBERS = re.compile(r"\[(\d{1,9}(?:-\d{1,9})?(?:,\d{1,9}(?:-\d{1,9})?)*)\]")
_BETWEEN_NAMES = re.compile(r",(?![\d,-]*\])")  # A comma outside brackets.
_EXAMPLE = "write one machine a line, such as `ann@node[01-16] slots=64 memory=200GB`"
_TOO_MANY = f"a cluster is limited to {MAX_MACHINES} machines"
_LEAST_MEMORY = 10**6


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
    except OSError as error:
        raise ClusterError(f"cannot read the hosts file {path}: {error.strerror}") from None
    machines: dict[str, Machine] = {}
    for number, line in enumerate(lines, 1):
        try:
            for machine in _parse_line(line.partition("#")[0]):
                _add(machines, machine)
        except ValueError as error:
            raise ClusterError(f"{path}, line {number}: {error}") from None
    if not machines:
        raise ClusterError(f"{path} names no machine; {_EXAMPLE}")
    return list(machines.values())


def _add(machines: dict[str, Machine], machine: Machine) -> None:
    known = machines.setdefault(machine.name.lower(), machine)
    if known is not machine:
        known.slots = (known.slots or 1) + (machine.slots or 1)
        known.memory = machine.memory or known.memory
    if known.slots > MAX_SLOTS:
        raise ValueError(f"{known.name} has {known.slots} slots, and the most is {MAX_SLOTS}")
    if len(machines) > MAX_MACHINES:
        raise ValueError(_TOO_MANY)


def _parse_line(line: str) -> list[Machine]:
    line = re.sub(r"\s*([=,:])\s*", r"\1", line)
    words = re.sub(r"(?i)(?<=\d)\s+(?=[kmgt]i?b\b)", "", line).split()  # As in `memory=200 GB`.
    if not words:
        return []
    patterns, colon, count = words[0].partition(":")
    slots = memory = 0
    for word in [count, *words[1:]] if colon else words[1:]:
        option, _, value = word.lower().rpartition("=")
        if option in ("", "slots", "cores", "cpu", "cpus") and value.isdecimal() and int(value):
            slots = int(value)
        elif option in ("memory", "mem"):
            if (memory := parse_size(value)) < _LEAST_MEMORY:
                raise ValueError(f"{word!r} is only {memory} bytes; add a unit, as in 200GB")
        elif option not in ("max_slots", "max-slots"):  # Open MPI's limit on oversubscribing.
            raise ValueError(f"{word!r} is not understood; {_EXAMPLE}")
    machines = []
    for pattern in _BETWEEN_NAMES.split(patterns):
        names = _expand(pattern)
        if not all(map(_MACHINE.fullmatch, names)) or pattern.isdecimal():
            raise ValueError(f"{pattern!r} is not a machine's name; {_EXAMPLE}")
        machines += [Machine(name, slots, memory) for name in names]
        if len(machines) > MAX_MACHINES:
            raise ValueError(_TOO_MANY)
    return machines


def _expand(pattern: str) -> list[str]:
    """Expand Slurm's notation, such as `rack[1-2]n[01-04,07]`."""
    parts = _NUMBERS.split(pattern)  # Text and numbers take turns.
    choices = [_numbers(part) if i % 2 else [part] for i, part in enumerate(parts)]
    if math.prod(map(len, choices)) > MAX_MACHINES:
        raise ValueError(_TOO_MANY)
    return list(map("".join, itertools.product(*choices)))


def _numbers(text: str) -> list[str]:
    numbers: list[str] = []
    for span in text.split(","):
        first, _, last = span.partition("-")
        among = range(int(first), int(last or first) + 1)
        if not among:
            raise ValueError(f"[{span}] must count upwards")
        if len(numbers) + len(among) > MAX_MACHINES:
            raise ValueError(_TOO_MANY)
        numbers += [f"{number:0{len(first)}}" for number in among]
    return numbers
