# A loop that reused one output name stalled on small stores

**Found by** a model-run review of the fixes to declared files.

**It showed as** a minute with no task running, and then a stop for full disks, on stores with room for three outputs. It repeats
if the output's reader also opens an undeclared file.

**Cause.** Such a reader may be taken back, so its input is stored and kept until it retires, which it does after all earlier tasks.

- That was decided after its unit's outputs had been weighed, so a writer and its reader were let in as needing no room.
- Later pairs then finished first and kept their versions. The oldest task had no room, so none of them could retire.

**Fix.** The unit is weighed again. And once writes have failed for 5 s with nothing done, the kept versions that come after the oldest
task go. The script has seen none of them.

**Test.** `tests/runtime/test_kept_for_doubts.py`.

**Cost.** If such a reader is then found stale, its input is made again. If that comes out differently, the job stops once, and the same
command does it anew. That is why they do not go at the first failed write.
