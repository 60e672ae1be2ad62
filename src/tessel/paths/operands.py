"""What the table knows of a path before any task has run, for the script's own operations on it.

Such an operation is a task, and what it leaves is a version like any other. But unless it fails,
which ends the script, something is known of that version at once. Above all, a removed path holds
nothing, so whatever uses it next need not wait for the tasks that used it before.
"""

from dataclasses import dataclass

#: Added to an entry's mode if an operation of the script's wrote it. No worker sees these.
BY_SCRIPT = 1 << 20
#: What it is then sure to hold. A folder that is NEW has nothing in it but later entries.
GONE, FILE, LINK, FOLDER, NEW = (BY_SCRIPT << shift for shift in range(1, 6))
#: For a path that is GONE: its folder is there, though only the task that wrote the path made it.
LEAVES_FOLDER = NEW << 1
KNOWN = GONE | FILE | LINK | FOLDER | NEW | LEAVES_FOLDER
#: What a task's version may differ in from what a task that only writes the path would assume. Such
#: a task is then given it. No worker sees these either.
SETS_PERMISSIONS, MAY_REMOVE = LEAVES_FOLDER << 1, LEAVES_FOLDER << 2
#: Line by line, a file would be at the path. A worker is told apart from the mode.
OCCUPIED = 1 << 30


@dataclass(frozen=True, slots=True)
class Operand:
    """A path argument that brings its own mode."""

    spelling: str
    mode: int
