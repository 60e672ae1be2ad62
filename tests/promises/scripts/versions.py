"""Under the oracle, logs every content that each file in the working directory has in its turn."""

import os
import sys

from marks import is_oracle, note

_CHANGES = "os.rename", "os.remove", "os.truncate"
_HEADING_BYTES = 80
_LOOKS = 3  # An attempt may be logged between the opening of a file and the write.


class Versions:
    """Looks at the folder just before each of the first few uses of files after a change."""

    def __init__(self):
        self._seen, self._looks, self._is_looking = set(), 1, False

    def hear(self, event, arguments):
        if self._is_looking or (event != "open" and event not in _CHANGES):
            return
        if self._looks:
            self._looks, self._is_looking = self._looks - 1, True
            self._look()
            self._is_looking = False
        writes = event != "open" or arguments[2] & (os.O_WRONLY | os.O_RDWR)
        if writes and not str(arguments[0]).endswith(".jsonl"):
            self._looks = _LOOKS

    def _look(self):
        for parent, _, names in os.walk("."):
            for name in (name for name in names if not name.endswith((".py", ".pyc"))):
                path = os.path.normpath(f"{parent}/{name}")
                if (version := (path, self._read(path))) not in self._seen:
                    self._seen.add(version)
                    note("version", path=path, text=version[1])

    @staticmethod
    def _read(path):
        """As `folders.describe` does, but taking each record's heading on trust."""
        with open(path, "rb") as file:
            if not path.endswith(".bin"):
                return file.read().decode("latin-1")
            headings, start = [], 0
            while heading := os.pread(file.fileno(), _HEADING_BYTES, start).partition(b"\n")[0]:
                headings.append(heading.decode())
                start += int(heading.split()[1])
            return " ".join(headings)


def record():
    if is_oracle():
        sys.addaudithook(Versions().hear)
