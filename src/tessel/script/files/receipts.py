"""What the ledger knows of the inputs that a job has overwritten.

The journal is on the script's machine. So that a job can resume elsewhere, each original also has a
receipt in the ledger before it is overwritten: its checksum, where it is stashed, its content if
that is small, and later the checksum of what replaced it. Paths under the directory in which the
run started are recorded relative to it, so the whole directory may move.
"""

import marshal
import os

from tessel.script.files.journal import exists
from tessel.script.link import Link
from tessel.store.parts import checksum_all
from tessel.values import tree

_ORIGINAL, _CURRENT = "files.1.original.", "files.1.current."
_MAX_CONTENT_BYTES, _MAX_TOTAL_BYTES = 256 * 1024, 16 * 2**20


class Receipts:
    """One run's view of them."""

    def __init__(self, link: Link) -> None:
        self._link = link
        self.directory = os.getcwd().rstrip("/") + "/"
        self._room = _MAX_TOTAL_BYTES

    def add(self, path: str, item: str) -> None:
        """The original of `path`, or nothing if `item` is empty, is stashed at `item`."""
        packed = tree.Packed(item)
        small = sum(map(len, packed)) <= min(_MAX_CONTENT_BYTES, self._room)
        content = b"".join(packed) if small else b""
        self._room -= len(content)
        name = path.removeprefix(self.directory)
        receipt = name, checksum_all(packed), item, content
        self._link.note(_ORIGINAL + ascii(name), marshal.dumps(receipt, 2))

    def update(self, path: str) -> None:
        """The job has put something new at `path`."""
        name = path.removeprefix(self.directory)
        self._link.note(_CURRENT + ascii(name), checksum_all(tree.Packed(path)).to_bytes(8))

    def overwritten(self, skip: set[str]) -> dict[str, tree.Tree]:
        """Return the originals of the paths that hold what an earlier run put there."""
        notes, originals = self._link.ready().notes, {}
        for key, receipt in notes.items():
            if not (key.startswith(_ORIGINAL) and receipt):
                continue
            name, checksum, item, content = marshal.loads(receipt)
            path = os.path.join(self.directory, name)
            if path in skip or (now := checksum_all(tree.Packed(path))) == checksum:
                continue
            ours = not exists(path) or notes.get(_CURRENT + ascii(name)) == now.to_bytes(8)
            if not ours or not (content or checksum_all(tree.Packed(item)) == checksum):
                raise RuntimeError(
                    f"an earlier run of this job changed its input {path}, and its journal is not "
                    f"on this machine. To resume, put the original there (it was kept as {item}); "
                    "or start again with --fresh"
                )
            originals[path] = tree.Tree(content or tree.Packed(item))
        return originals

    def clear(self) -> None:
        """The originals are back in place."""
        for key, receipt in self._link.ready().notes.items():
            if key.startswith(_ORIGINAL) and receipt:
                self._link.note(key, b"")
