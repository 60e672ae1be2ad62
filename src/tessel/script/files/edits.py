"""Whether a file that has changed since a run ended still holds that run's update.

If it does, it is no input for a resumed run, which would apply the update to its own result. If
it does not, the user has replaced it, and that is respected. So a run that stops notes a *trace*
of each file that it has changed under an original's path. Where that cannot tell, the file is
taken to hold the update.
"""

import re
from collections.abc import Iterable
from itertools import islice
from os import R_OK, access, lstat  # By name, because the ones in `os` get wrapped.
from pathlib import Path
from stat import S_ISREG
from typing import NamedTuple

import xxhash

from tessel.script.files.stashes import exists
from tessel.values import tree

_MOST_READ_BYTES, _MOST_BYTES_IN_ALL = 2**22, 2**25  # So that Ctrl-C stays quick.
_SAMPLE = 16
_WORD = re.compile(rb"[\w.+-]+")


class Trace(NamedTuple):
    mode: int
    size: int
    time_ns: int
    has_original: bool
    digest: str  #: Empty if the file was not read.
    parts: list[int]  #: Hashes of some of the lines and words that the original lacks.

    def is_intact(self, file: str) -> bool:
        """Whether only the file's permissions or times have changed."""
        status = lstat(file)
        if not S_ISREG(status.st_mode) or status.st_size != self.size:
            return False
        content = _content(file) if self.digest else None
        if content is None:
            return status.st_mtime_ns == self.time_ns
        return xxhash.xxh3_64_hexdigest(content) == self.digest

    def may_be_in(self, file: str) -> bool:
        if not self.parts or (content := _content(file)) is None:
            return S_ISREG(lstat(file).st_mode)
        if xxhash.xxh3_64_hexdigest(content[: self.size]) == self.digest:
            return True
        return not set(self.parts).isdisjoint(_hashes(set.union(*_pieces(content))))


def traces_of(originals: dict[str, str]) -> dict[str, dict[str, Trace]]:
    """Return, by path and then by name under it, those of the files that are not the originals."""
    traces, room = dict[str, dict[str, Trace]](), _MOST_BYTES_IN_ALL
    for path, item in originals.items():
        first = {each[0]: each[1:4] for each in tree.signature(item)} if item else {}
        for name, mode, size, time_ns, *_ in tree.signature(path):
            if not S_ISREG(mode) or first.get(name) == (mode, size, time_ns):
                continue
            digest, parts = "", list[int]()
            if room > 0 and (content := _content(path + name)) is not None:
                room -= size
                old = _content(item + name) if name in first else b""
                if name in first and content == old:
                    continue
                digest = xxhash.xxh3_64_hexdigest(content)
                for now, then in zip(_pieces(content), _pieces(old or b""), strict=True):
                    parts += _hashes(islice(now - then, _SAMPLE))
            trace = Trace(mode, size, time_ns, name in first, digest, parts)
            traces.setdefault(path, {})[name] = trace
    return traces


def _content(file: str) -> bytes | None:
    if not (exists(file) and S_ISREG((status := lstat(file)).st_mode) and access(file, R_OK)):
        return None
    return Path(file).read_bytes() if status.st_size <= _MOST_READ_BYTES else None


def _pieces(content: bytes) -> tuple[set[bytes], set[bytes]]:
    return set(content.splitlines()), set(_WORD.findall(content))


def _hashes(pieces: Iterable[bytes]) -> Iterable[int]:
    return map(xxhash.xxh32_intdigest, pieces)
