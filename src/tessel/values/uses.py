"""What a task did to files that it did not declare. It is stored after the task's report.

The bytes are the report, each write's packed tree, an index, a footer, and padding (see
`tessel.protocol.tags`). Paths under the folder in which the script started are relative to it, so
that the folder may move. Files that the script gives to a task have the same form, with no report.
"""

import struct
from bisect import bisect_right
from collections.abc import Sequence
from enum import IntEnum
from itertools import accumulate
from typing import Any

import msgspec
import xxhash

from tessel.protocol import tags
from tessel.protocol.work import SCRATCH_MARK
from tessel.trees.sights import Shape, Sight
from tessel.trees.tree import Buffer, Packed, Stamps, Tree, ending
from tessel.values import origin
from tessel.values.locks import Lock

_MAGIC = b"uses.1"
_FOOTER = struct.Struct(f"<QQ{len(_MAGIC)}s")  # Lengths of the report and of the index.
_TAIL_BYTES = 64  # The footer and any padding.


class Old(IntEnum):
    """What a task made of the older file at a path that it has declared, and only writes."""

    NONE = 0
    NEEDED = 1  #: It left that in place.
    REPLACED = 2  #: It used that, and then replaced it.
    ASSUMED = 3  #: It saw that one was there, which holds if the last writer did leave one.
    COVERED = 4  #: It wrote over its sight's size, which holds if the last writer left no more.
    PERMISSIONS = 5  #: It left a file of this `mode`. If not 0, that holds if the last writer did.


class Keeping(msgspec.Struct, array_like=True, omit_defaults=True):
    """The files that libraries may have kept; see `worker.files.read_once`."""

    own: list[bytes] = []  #: Encoded `Reading`s: the call's,
    inherited: list[bytes] = []  #: and those of earlier calls in its process.
    #: Readers that have read a file again, with its name, or with none if they did so for all.
    repeated: list[tuple[int, bytes]] = []
    is_long: bool = False  #: Whether a trial of the call would be dear.
    is_spoilt: bool = False  #: A trial's first run has left its process unfit for this one.
    #: These two are the script's orders. The call may inherit only from others of this group.
    group: int = 0
    is_trial: bool = False  #: It is to run twice in one process. The second run counts.


class Reading(msgspec.Struct, array_like=True, frozen=True):
    reader: int  #: A digest of the code that read the file.
    name: bytes
    sight: Sight


class Shown(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    """One of a file's times, as a task has read it or is to."""

    time_ns: int
    name: bytes = b""  #: If the file is undeclared.
    #: How many versions before the call it was written, if the time is made up or given,
    back: int | None = None
    later: int = 0  #: and how many of that version's files came later.
    is_change: bool = False  #: Whether it is an undeclared file's change time.
    #: The path that it came with, if it has to be the very time that the script will see,
    exact_at: bytes = b""
    ranks: int = 0  #: and how many times that path's files may need.
    is_doubtful: bool = False  #: Compiled code got it, but perhaps only as it opened the file.


class Read(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    name: bytes
    sight: Sight  #: With a digest, if it is a folder that the task listed.
    was_given: bool = False
    #: The task made a folder here, and would have been as content to find one.
    or_folder: bool = False
    #: It came or went while the task ran, or a listed folder's time changed before the sight.
    has_moved: bool = False
    patterns: list[str] = []  #: If any, the digest is only of the names that match one.
    given_names: list[str] = []  #: Those in a listed folder that did not come from the disk,
    declared_names: list[str] = []  #: and those that its digest leaves out.
    changed_ns: int = 0  #: Of a large file, or in a speculative call: the time of its status.
    mode: int = 0  #: Of a file or folder.
    old: Old = Old.NONE
    content: bytes = b""  #: Of an old file that the task was given, packed, unless it is large.
    is_lock: bool = False  #: It took this, and then wanted an untracked path before its turn.
    #: Those that came to a listed folder, or left it, between a listing and the sight.
    moved_names: list[str] = []
    #: If this only says that the task tried to lock the file: the script's locks that it was given.
    locks: list[Lock] | None = None
    #: The task only added to the file, and asked for its size. MISSING if it may as well be new.
    is_of_size: bool = False
    keeping: Keeping | None = None  #: If this says nothing else. It is then the last read.
    is_of_import: bool = False  #: A library read it before the node's workers began.
    time_ns: int | None = None  #: The file's, if the task may have read that.
    #: If this only says that the task ran one that could not be followed. With a name, something
    #: opened the disk's file there meanwhile, which was not the one that the program was handed.
    program: str = ""
    twins: list[bytes] = []  #: If this only says that the task linked a file: all its names.
    keeps_time: bool = False  #: Whether one of the task's declared outputs has `time_ns`.
    #: These two come with no name. Folders whose times the task may have read: each with that
    #: time, and whether it counts. Only reports that 0.4.0 stored have the second.
    folders: list[tuple[bytes, int, bool]] = []
    draws: list[str] = []
    attempt: int = 0  #: If this only says that a helper wrote meanwhile; see `LateWrite`.
    #: If this only says that the task may have read a login's setting: its name and digest.
    variable: tuple[str, bytes] | None = None
    times: list[Shown] = []  #: If this only says which times the task could compare.
    denied: int | None = None  #: What the node's disk did not let the task do, as for `os.access`.
    is_split: bool = False  #: See `intercept/copies.c`.
    guarded: list[bytes] = []  #: If this only says that it may be a lock: untracked files updated.
    builds: dict[bytes, str] = {}  #: If this only says which installed programs the task ran.
    #: If this only says that old files went unseen: one, a digest of all, and the attempt's mark.
    vanished: tuple[bytes, str, bytes] | None = None
    may_ignore_time: bool = False  #: In a speculative call: only a library got `time_ns`.
    is_guess: bool = False  #: A speculative call was given the file, perhaps by its scout.

    @property
    def is_listing(self) -> bool:
        return self.sight.shape is Shape.FOLDER and bool(self.sight.digest)

    @property
    def path(self) -> str:
        return path_of(self.name)


class Deed(IntEnum):
    PUT = 0  #: A file or a link.
    MAKE_FOLDER = 1
    REMOVE = 2
    APPEND = 3


class Write(msgspec.Struct, array_like=True, gc=False):
    name: bytes
    deed: Deed
    sight: Sight  #: Of its content.
    size: int  #: Of its packed tree.
    start: int = 0  #: Of an append: the size of the file that the task found.
    mtime_ns: int | None = None  #: If it is not just the time of the writing.
    #: Of a file that the task wrote by its name, or a folder whose mode it set: the mode of what it
    #: found there, or 0.
    found_mode: int | None = None
    locks: list[Lock] = []  #: Of a given file: those that the script held at the call.
    expires: bool = False  #: Of what is given: see `flags_at_look` in `intercept/paths.c`.
    moved_from: bytes = b""  #: The name that this very file had, if the task has taken that away.

    @property
    def sets_folder_mode(self) -> bool:
        return self.deed is Deed.MAKE_FOLDER and self.found_mode is not None

    @property
    def digest(self) -> int:
        return xxhash.xxh3_64_intdigest(encode((self.deed, self.sight)))

    @property
    def path(self) -> str:
        return path_of(self.name)


_decode = msgspec.msgpack.Decoder(tuple[list[Read], list[Write]]).decode
encode = msgspec.msgpack.Encoder().encode
decode_reading = msgspec.msgpack.Decoder(Reading).decode


def name_of(path: str) -> bytes:
    start = origin.directory.rstrip("/")
    name = f"{path}/".removeprefix(start + "/")[:-1] if path else "/"
    return name.encode(errors="surrogateescape")


def key_of(path: str) -> bytes:
    """Do as `name_of`, but hide a scratch path, whose text would tie a call to its place."""
    name = name_of(path)
    return b"<%x>" % xxhash.xxh3_64_intdigest(name) if SCRATCH_MARK in name else name


def path_of(name: bytes) -> str:
    text = name.decode(errors="surrogateescape")
    return (text if text[:1] == "/" else f"{origin.directory.rstrip('/')}/{text}").rstrip("/")


def packed_folder(mode: int, stamps: Stamps | None = None) -> bytes:
    """Return a folder without what is in it."""
    return ending([("", mode, 0)], stamps=stamps)


class Uses:
    """One task's reads, and its writes in the order in which to make them."""

    def __init__(self) -> None:
        self.reads: list[Read] = []
        self.writes: list[Write] = []
        self._contents: list[Buffer | Packed] = []

    @classmethod
    def load(cls, data: Buffer) -> tuple["Uses", bytes]:
        """Return them, and the report that they follow. Contents are not copied."""
        uses, tail = cls(), bytes(data[-_TAIL_BYTES:])
        if not (footer := tail.rstrip(b"\0")).endswith(_MAGIC):
            return uses, bytes(data)
        report_size, index_size, _ = _FOOTER.unpack(footer[-_FOOTER.size :])
        view, end = memoryview(data), len(data) - len(tail) + len(footer) - _FOOTER.size
        uses.reads, uses.writes = _decode(view[end - index_size : end])
        start = report_size
        for write in uses.writes:
            uses._contents.append(view[start : (start := start + write.size)])
        return uses, bytes(view[:report_size])

    def add(self, path: str, deed: Deed, sight: Sight, content: Buffer | Packed) -> Write:
        size = sum(map(len, content)) if isinstance(content, Packed) else len(content)
        self.writes.append(Write(name_of(path), deed, sight, size))
        self._contents.append(content)
        return self.writes[-1]

    def remove(self, index: int) -> None:
        del self.writes[index], self._contents[index]

    def content(self, index: int) -> Tree:
        return Tree(self._contents[index])

    @property
    def size(self) -> int:
        return sum(write.size for write in self.writes)

    def dump(self, report: bytes = b"") -> Sequence[Buffer]:
        index = encode((self.reads, self.writes))
        end = index + _FOOTER.pack(len(report), len(index), _MAGIC)
        took = any(read.was_given or read.given_names for read in self.reads)
        tag = tags.USED | tags.WROTE * bool(self.writes) | tags.TOOK * took
        end += tags.padding(len(report) + self.size + len(end), tag)
        if not self._contents:
            return [report + end]
        contents = [each if isinstance(each, Packed) else [each] for each in self._contents]
        return _Joined([[report], *contents, [end]])


class _Joined(Sequence[Buffer]):
    """Several sequences as one. A large file is mapped only when its turn comes."""

    def __init__(self, parts: list[Sequence[Buffer]]) -> None:
        self._parts, self._starts = parts, [0, *accumulate(map(len, parts))]

    def __len__(self) -> int:
        return self._starts[-1]

    def __getitem__(self, position: Any) -> Any:
        part = bisect_right(self._starts, position) - 1
        return self._parts[part][position - self._starts[part]]
