# A job's commit failed on a full disk

- **Found by** the generator of histories (seeds 120 and 1366).
- **Showed** as status 1 with a bare "No space left on device" after all work was done. The next run said that the job had
  finished.
- **Cause.** The index could not be replaced, though the run still held its spare room.
- **Fix.** The commit gives that room up first.
- **Cost.** None.
- **Test.** Seed 120 in `tests/resume/test_generated_losses.py`.
