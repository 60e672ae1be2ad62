# A lost result cannot be made again without its large argument (open)

**Found by** a model-run test of the core.

**It shows as** a job that stops after losing both copies of a result, and asks to be run again. The resume is right.

**Cause.** The master keeps only 256 MiB of used arguments.

**Tried, and left out.** Keeping up to an eighth of the room in `TMPDIR` cures the script below. But that room is what the
file system reports, which ignores a user's quota and a container's limits. So scripts that work today, with no fault, could
run out of disk or memory.

**Test.** `tests/open_bugs/scripts/remake_needs_dropped_argument.sh`, expected to fail.
