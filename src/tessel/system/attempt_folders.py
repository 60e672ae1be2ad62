"""The folders, beside the user's files, in which calls on several nodes keep theirs as they run."""

from contextlib import suppress
from pathlib import Path

from tessel.system.removal import discard_folder


def prefix_of(job_id: str) -> str:
    return f".tessel-{job_id[:16]}-nodes-"  # With just these digits, listings leave it out.


def remove_all(directory: str, job_id: str) -> None:
    """The job is over. Remove those that lost machines have left."""
    with suppress(OSError):
        for folder in Path(directory).glob(f"{prefix_of(job_id)}*"):
            discard_folder(folder)
