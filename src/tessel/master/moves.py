"""A job that has run in another folder. Its done tasks may have made something that names that one.

`worker.rooting` finds the name as plain text. If it is compressed, say, only a later task's use of
the old folder shows it. The run then stops, and the user says whether that use is meant.
"""

import os
from collections.abc import Mapping

import xxhash

from tessel.protocol.job_names import FOLDER_NOTE, REDO, TAKE, Wanted


def settle(job: Wanted, notes: Mapping[str, bytes]) -> tuple[dict[str, bytes], int]:
    """Return new notes, and a salt that keeps this folder's results apart if they are to be."""
    here = FOLDER_NOTE + job.folder.path.hex()
    known = {key: value for key, value in notes.items() if key.startswith(FOLDER_NOTE)}
    new = {here: b""} | known
    if job.moved_from and known.keys() <= {here} and notes:  # Earlier releases noted no folder.
        new.setdefault(FOLDER_NOTE + job.moved_from.hex(), b"")
    if len(new) > 1 and not new[here] and job.old_results in (TAKE, REDO):
        new[here] = os.fsencode(job.old_results)
    salt = xxhash.xxh3_64_intdigest(job.folder.path) if new[here] == REDO.encode() else 0
    return dict(new.items() - known.items()), salt
