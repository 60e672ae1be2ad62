"""What one run of a program read and left, as the journal has it. See `reruns`."""

import os
from collections.abc import Iterable
from contextlib import suppress
from os import lstat  # By name, because the one in `os` gets wrapped.
from typing import Any, NamedTuple

import msgspec

from tessel.script.files.stashes import exists, packed, state_of
from tessel.store.parts import checksum_all

_MOST_HASHED_BYTES = 2**26  # Of its outputs.


class Stamp(NamedTuple):
    """What is known of an input once the program has ended."""

    size: int | None
    time_ns: int | None
    checksum: int | None

    def is_same(self, other: "Stamp") -> bool:
        if self.checksum is not None and other.checksum is not None:
            return self.checksum == other.checksum
        return self.size is not None and self[:2] == other[:2]


class Output(NamedTuple):
    place: str  #: The script may have moved it.
    state: str
    checksum: int | None = None

    def is_like(self, path: str) -> bool:
        return self.checksum is not None and self.checksum == checksum_all(packed(path))


class Work(msgspec.Struct):
    words: list[str]  #: Of its command, with its working directory.
    by: str  #: The script's lines.
    settings: str  #: A digest of its environment.
    ticket: int  #: Of the next call.
    key: str = msgspec.field(default_factory=lambda: os.urandom(8).hex())
    turn: int = 1  #: Among the programs of those lines.
    is_whole: bool = True  #: Its exit status was 0.
    is_named: bool = False  #: Its command names one of `old`, or an output.
    is_recorded: bool = False
    is_built_on_spent: bool = False
    inputs: dict[str, Stamp] = {}
    old: set[str] = set()  #: Files that the job began with, and that went into its outputs.
    outputs: dict[str, Output] = {}  #: By the path that it wrote.

    @classmethod
    def decoded(cls, fields: Any) -> "Work":
        return msgspec.convert(fields, cls)

    def encoded(self) -> Any:
        room = _MOST_HASHED_BYTES
        for path, output in self.outputs.items():
            content = path if state_of(path) == output.state else output.place
            if output.checksum is None and state_of(content) == output.state:
                with suppress(OSError):
                    if (room := room - lstat(content).st_size) >= 0:
                        self.outputs[path] = output._replace(checksum=checksum_all(packed(content)))
        return msgspec.to_builtins(self)

    def add_outputs(self, paths: Iterable[str]) -> None:
        self.outputs |= {path: Output(path, state_of(path)) for path in paths}

    def move(self, source: str, target: str) -> bool:
        """Return whether `source` is one of its outputs, which is then at `target`."""
        path = source if source in self.outputs else None
        path = path or next((p for p, each in self.outputs.items() if each.place == source), None)
        if path is None or state_of(source) != self.outputs[path].state:
            return False
        self.outputs[path] = self.outputs[path]._replace(place=target)
        return True

    def missing(self) -> list[str]:
        return sorted(path for path in self.old if not exists(path))

    def has_lost_input(self) -> bool:
        return any(path in self.inputs for path in self.missing())

    def has_left(self, place: str, state: str) -> bool:
        return any(output[:2] == (place, state) for output in self.outputs.values())

    def has_inputs_of(self, later: "Work") -> bool:
        """Whether a later run of the command was given nothing new, but this one's outputs."""
        places = {output.place for output in self.outputs.values()}
        is_alike = self.is_whole and self.settings == later.settings
        return (
            is_alike
            and set(later.words) <= set(self.words)
            and all(
                path in self.inputs and (path in places or stamp.is_same(self.inputs[path]))
                for path, stamp in later.inputs.items()
            )
        )
