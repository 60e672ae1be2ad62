"""A private copy of the script's directory layout, and the way back from paths in it.

The script's `/a/b` is `<root>/a/b` here, so paths keep their names and their relation to each
other. A relative argument stays relative, which tells `path` from `abspath(path)` on the way back.
The root has a new name for every call, so no library's cache can mistake one version for another.
Its folders are kept between calls, because making and removing one costs far more than a rename.
"""

import os
import re
from functools import lru_cache

from tessel.values import tree

_MAX_SPARE = 256


@lru_cache(maxsize=1024)
def _with_parents(folder: str) -> frozenset[str]:
    """Return a folder of the script's and all above it. The top is ""."""
    return (_with_parents(folder.rpartition("/")[0]) if folder else frozenset()) | {folder}


_relative = lru_cache(maxsize=16)(os.path.relpath)


class Mirror:
    """One worker's private layout."""

    def __init__(self, folder: str) -> None:
        self._folder = folder
        self._name = f"tessel-{os.urandom(6).hex()}-"
        self.marker = self._name.encode()
        self._calls = 0
        self.root = f"{folder}/{self._name}0"
        self._folders: set[str] = set()
        self._spare: list[str] = []
        self._relative_root = self._directory = ""

    def renew(self, folders: set[str], without: set[str]) -> None:
        """Take a new name, and hold just `folders` and their parents, less those in `without`."""
        self._calls += 1
        self._relative_root = ""
        old, self.root = self.root, f"{self._folder}/{self._name}{self._calls}"
        if self._folders:
            os.rename(old, self.root)
        wanted = {""}.union(*map(_with_parents, folders))
        if without:
            wanted = {folder for folder in wanted if without.isdisjoint(_with_parents(folder))}
        if wanted != self._folders:
            self._rearrange(wanted)

    def _rearrange(self, wanted: set[str]) -> None:
        # Taken from the end, so each is empty by the time it moves.
        surplus = [self.root + folder for folder in sorted(self._folders - wanted)]
        for folder in sorted(wanted - self._folders):
            if source := surplus or self._spare:
                os.rename(source.pop(), self.root + folder)
            else:
                os.mkdir(self.root + folder)
        for path in reversed(surplus):
            if len(self._spare) < _MAX_SPARE:
                self._spare.append(f"{self._folder}/spare-{len(self._spare)}")
                os.rename(path, self._spare[-1])
            else:
                os.rmdir(path)
        self._folders = wanted

    def spell(self, directory: str, spelling: str) -> str:
        """Return the private form of a path that the script, in `directory`, spelled this way."""
        if spelling.startswith("/"):
            return self.root + spelling
        if not self._relative_root:
            here = _relative(self._folder, os.getcwd())
            self._relative_root = f"{here}/{self._name}{self._calls}"
            self._directory = directory
        return f"{self._relative_root}{directory}/{spelling}"

    def sweep(self, declared: set[str]) -> list[str]:
        """Remove all but the folders, and return what the task had no right to leave."""
        try:
            count = sum(len(os.listdir(self.root + folder)) for folder in self._folders)
            if count == len(self._folders) - 1:
                return []
        except OSError:
            pass  # The task removed a folder.
        expected = self._folders.union(*map(_with_parents, declared))
        left = [name for name, _ in tree.walk(self.root) if name not in expected]
        self.clear()
        return left

    def clear(self) -> None:
        tree.remove(self.root)
        self._folders = set()

    def mend_joins(self, text: str) -> str:
        """Give a relative path the script's spelling where it has become the end of another."""
        if not self._relative_root or self._name not in text:
            return text

        def mend(found: re.Match[str]) -> str:
            folder, slash, rest = (before := found[1]).rpartition("/")
            if not slash:
                is_path = not before.startswith("-")
            elif self._name in folder or (os.path.isdir(folder) and "//" not in before):  # No URL.
                is_path = bool(rest) or os.path.realpath(folder) != os.getcwd()
            else:
                is_path = False
            return before if is_path else found[0]

        start = re.escape(f"{self._relative_root}{self._directory}/")
        return re.sub(rf"([^\s'\"=:,;<>|(]*[\w/.-]){start}", mend, text)

    def restore(self, text: str) -> str:
        """Replace each private path in `text` by the script's."""
        if self._name not in text:
            return text
        if self._relative_root:
            start = self._relative_root + self._directory
            if text == start:  # As from `os.path.dirname`. `Path` reads this as ".".
                return ""
            text = text.replace(start + "/", "")
            text = re.sub(re.escape(start) + r"(?![\w.-])", ".", text)
            text = text.replace(self._relative_root + "/", "/")
        return re.sub(re.escape(f"{self._folder}/{self._name}") + r"\d+/?", "/", text)
