# A restart file that was moved into place blocked a resume after a walltime

**Found by** a model-run test of the core.

**How it showed.** The script waited for each leg, and moved `restart.new` onto `restart`. All its processes were killed at
once. The resume stopped until the original was moved back by hand.

**Cause.** The script's own changes got their state only when the journal was sealed, and nobody was left to do that.

**Fix.** Before a file is moved onto a path with a kept original, its state is recorded and synced. The path still counts as
changed by the script, so what a resume displaces is saved.

**Test.** `test_a_restart_file_that_was_moved_into_place_goes_back_after_a_kill_of_all`, in
`tests/resume/test_unsealed_changes.py`.

**Cost.** One sync for each such move. A file that the script rewrites in place still stops such a resume.
