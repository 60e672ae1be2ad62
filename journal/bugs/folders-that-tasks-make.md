# What a task's `mkdir` depends on was guessed

**Found by** a model-run test of scripts as scientists write them.

**How it showed.** Each task took the next free `runs/NNN` with `try: os.mkdir`, and all took `runs/000`. Tasks that filled `work/`, where every
third summed and removed it, gave wrong sums. A task that renamed a folder and listed it stopped the run.

**Cause.** Whether a task minds finding the folder was guessed from the word `exist_ok` anywhere in its code. A folder that a task made and
removed counted as its own, with no read. And the listing of a folder that it had moved in was compared with the disk.

**Fix.** An audit hook sees who calls `os.mkdir`; only `exist_ok` and the making of parents are content with a folder. A folder that the task made,
listed and removed is a read of its absence. A folder that it moved in counts as one that it made.

**Tests.** Three cases of `tests/undeclared/cases/once.txt`. The `temporary-names` footprint now expects that read.

**Cost.** A task with a temporary folder in the script's directory counts as a user of undeclared files.

**Left.** A child program that relies on `mkdir` failing.

**The first fix broke something.** A model-run test of it claimed folders with the `mkdir` program, which the old guess had covered. A folder that a
program made now counts as claimed if the task's code has that word.
