"""Stopping a job that has moved, if a task uses its old folder. See `tessel.master.moves`."""

import os
from collections.abc import Iterable, Mapping

from tessel.protocol.job_names import FOLDER_NOTE
from tessel.undo.files import is_within
from tessel.values import origin


class OldFolders:
    def __init__(self, notes: Mapping[str, bytes], folder: str) -> None:
        """`folder` is the job's. A notebook may have moved there since its import of Tessel."""
        choices = {
            os.fsdecode(bytes.fromhex(key.removeprefix(FOLDER_NOTE))): choice
            for key, choice in notes.items()
            if key.startswith(FOLDER_NOTE)
        }
        self._here = {origin.directory.rstrip("/"), folder := folder.rstrip("/")}
        self._old = set() if choices.pop(folder, b"") else set(choices)

    def refuse(self, paths: Iterable[str]) -> None:
        for path in paths if self._old else ():
            if is_within(path, self._old) and not is_within(path, self._here):
                raise RuntimeError(
                    f"a task used {path}, in a folder that this job has left. If a done task gave"
                    " it that path, add `--old-results redo` to run the done tasks again. If it is"
                    " meant, add `--old-results take`"
                )
