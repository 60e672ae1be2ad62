"""Hosts files, in the forms that people and schedulers write them."""

import itertools
import math
import re
import sys
from dataclasses import dataclass, field
from pathlib import Path

from tessel.protocol.sizes import MAX_SLOTS, parse_size
from tessel.system.errors import ClusterError

MAX_MACHINES = 10_000
_MACHINE = re.compile(r"(?:(\w[\w.-]*)@)?(\w[\w.-]*)", re.ASCII)
_NUMBERS = re.compile(r"\[(\d{1,9}(?:-\d{1,9})?(?:,\d{1,9}(?:-\d{1,9})?)*)\]")
_BETWEEN_NAMES = re.compile(r",(?![\d,-]*\])")  # A comma outside brackets.
_EXAMPLE = "write one machine a line, such as `ann@node[01-16] slots=64 memory=200GB`"
_PORTS = "set a port in ~/.ssh/config"
_TOO_MANY = f"a cluster is limited to {MAX_MACHINES} machines"
_LEAST_MEMORY = 10**6
_MOST_BARE_SLOTS = 512  # A larger number with no `slots=` is more likely a port, or a year.
_LOWEST_PORT = 22  # That ssh listens on.
_RULE = re.compile(r"[-=_*~ ]{3,}")
_LABEL = re.compile(r"[^:=\[\]]+ [^\W\d]+:|\[[^\W\d][\w -]*\]")  # `Our machines:` or `[workers]`.
_HEADING = re.compile(
    r"(?:hosts|machines|nodes|servers|workers|(?:host|machine|node)[ _-]?(?:names?|list|file)):?"
    r"|(?:host|machine|node|server|name)\w*[\s,;]+(?:slots|cores|cpus?)(?:[\s,;]+mem(?:ory)?)?",
    re.IGNORECASE,
)


@dataclass
class Machine:
    name: str  #: As ssh or Slurm knows it.
    slots: int = 0  #: 0 means as many as it has.
    memory: int = 0
    address: str = ""  #: Where Slurm reaches it.
    #: The N of `name:N`, if only the machine can tell that from a port: by having so many cores.
    unsure: int = field(default=0, compare=False)


def read_hosts(path: Path) -> list[Machine]:
    """Return the machines in order. One listed n times gets n slots, as schedulers mean it."""
    try:
        lines = path.read_text(encoding="utf-8-sig").splitlines()
    except UnicodeDecodeError:
        raise ClusterError(f"{path} is not UTF-8 text") from None
    except OSError as error:
        raise ClusterError(f"cannot read the hosts file {path}: {error.strerror}") from None
    machines: dict[str, Machine] = {}
    lines = [line.partition("#")[0].strip() for line in lines]
    for number, (line, below) in enumerate(itertools.pairwise([*lines, ""]), 1):
        if not line or _RULE.fullmatch(line):
            continue
        underlined = _RULE.fullmatch(below) and len(below) == len(line)
        if _LABEL.fullmatch(line) or (not machines and (underlined or _HEADING.fullmatch(line))):
            print(f"tessel: {path}, line {number}: took {line!r} for a title", file=sys.stderr)
            continue
        try:
            for machine in _parse_line(line):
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
        known.unsure = max(known.unsure, machine.unsure)
    if known.slots > MAX_SLOTS:
        raise ValueError(f"{known.name} has {known.slots} slots, and the most is {MAX_SLOTS}")
    if len(machines) > MAX_MACHINES:
        raise ValueError(_TOO_MANY)


def _parse_line(line: str) -> list[Machine]:
    line = re.sub(r"\s*([=,:])\s*", r"\1", line)
    words = re.sub(r"(?i)(?<=\d)\s+(?=[kmgt]i?b\b)", "", line).split()  # As in `memory=200 GB`.
    patterns, colon, count = words[0].partition(":")
    slots = memory = 0
    for word in [count, *words[1:]] if colon else words[1:]:
        option, _, value = word.lower().rpartition("=")
        if option in ("", "slots", "cores", "cpu", "cpus") and value.isdecimal() and int(value):
            if slots:
                raise ValueError(f"{slots} and {value} cannot both be the slots; {_PORTS}")
            if not option and _may_be_port(int(value), after_colon=word == count):
                raise ValueError(port_or_count(int(value)))
            slots = int(value)
        elif option in ("memory", "mem") or (not option and re.fullmatch(r"[\d.]+\wi?b", value)):
            if (memory := parse_size(value)) < _LEAST_MEMORY:
                raise ValueError(f"{word!r} is only {memory} bytes; add a unit, as in 200GB")
        elif option not in ("max_slots", "max-slots"):  # Open MPI's limit on oversubscribing.
            raise ValueError(f"{word!r} is not understood; {_EXAMPLE}, and `#` before a title")
    unsure = slots if count.isdecimal() and slots >= _LOWEST_PORT else 0
    machines = []
    for pattern in _BETWEEN_NAMES.split(patterns):
        names = _expand(pattern)
        if not all(map(_MACHINE.fullmatch, names)) or pattern.isdecimal():
            raise ValueError(f"{pattern!r} is not a machine's name; {_EXAMPLE}")
        machines += [Machine(name, slots, memory, unsure=unsure) for name in names]
        if len(machines) > MAX_MACHINES:
            raise ValueError(_TOO_MANY)
    return machines


def port_or_count(number: int) -> str:
    return f"{number} could be a port or a count; write `slots={number}`, or {_PORTS}"


def _may_be_port(number: int, *, after_colon: bool) -> bool:
    """Whether it is too usual a port to pass for slots, even on a machine that has so many."""
    usual = (80, 443) if after_colon else (443,)
    return number > _MOST_BARE_SLOTS or number % 100 == 22 or number in usual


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
