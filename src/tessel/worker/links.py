"""The links in a worker's `Mirror`: to a call's declared paths, and out to the real files."""

import glob
import os
from collections.abc import Container
from contextlib import suppress
from pathlib import PurePath

from tessel.worker.mirror import Mirror


def is_inside(path: str, folders: Container[str]) -> bool:
    while path := path.rpartition("/")[0]:
        if path in folders:
            return True
    return False


class Links:
    """Those of one call at a time. Paths are the script's, unless they are called private."""

    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        self.targets: dict[str, str] = {}  #: One that is its own target leads to the real path.
        self.declared: set[str] = set()
        self.missing: set[str] = set()  #: Folders that the task must not find.

    def make(self) -> None:
        root = self._mirror.root
        for link, target in self.targets.items():
            if not os.path.lexists(root + link):
                os.makedirs(os.path.dirname(root + link), exist_ok=True)
                is_private = target[0] == "/" and target != link
                os.symlink(root + target if is_private else target, root + link)

    def retarget(self, private: str, target: str) -> str:
        """Make a link reach the private copy of a declared path, and the real one of any other."""
        root = self._mirror.root
        goal = os.path.normpath(os.path.join(os.path.dirname(private[len(root) :]), target))
        if self._is_declared(goal) or self._leads_in(goal):
            return root + target if target[0] == "/" else target
        if target[0] != "/" and not is_inside(goal, self.targets) and goal not in self.missing:
            self.targets.setdefault(goal, goal)
        return target

    def reveal(self, private: str, is_listed: bool) -> None:
        """Link to undeclared files that the task looks for, so that it reads them in place."""
        root = self._mirror.root
        if not private.startswith(root + "/") or self._is_declared(path := private[len(root) :]):
            return
        if is_listed and os.path.isdir(path):
            goals = [f"{path}/{name}" for name in os.listdir(path)]
        else:
            goals = [path] if os.path.lexists(path) else glob.glob(path)
        above = {str(folder) for each in self.declared for folder in PurePath(each).parents}
        for goal in goals:
            while not os.path.lexists(root + (folder := os.path.dirname(goal))):
                goal = folder
            if not (os.path.lexists(root + goal) or goal in above or self._is_declared(goal)):
                os.symlink(self.targets.setdefault(goal, goal), root + goal)

    def remove(self, link: str) -> str | None:
        """Say what is wrong if the task has changed it."""
        private, target = self._mirror.root + link, self.targets[link]
        if self._is_declared(link):
            return None
        with suppress(OSError):
            if self._mirror.restore(os.readlink(private)) == target:
                os.unlink(private)
                return None
        if target == link and os.path.isdir(private):
            return None  # A link led to one of the mirror's own folders.
        return (
            f"the task removed or replaced the link {link}; remove it in the script first, or "
            "pass its folder as a ReadWriteDir"
        )

    def _is_declared(self, path: str) -> bool:
        return path in self.declared or is_inside(path, self.declared)

    def _leads_in(self, path: str) -> bool:
        """Whether a path goes through one of the links that lead to declared paths."""
        steps = (path, *map(str, PurePath(path).parents))
        return any(self.targets.get(step, step) != step for step in steps)
