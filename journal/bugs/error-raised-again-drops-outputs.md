# Raising a caught error again dropped later outputs

**Found by** a model-run test of files.

**How it showed.** A script collected its members' errors and raised the first at its end. Later members' files never
came.

**Cause.** The exception that ended the script was taken to stop the run at its task.

**Fix.** One that was raised at its own call, with calls after it, counts as an exception of the script.

**Test.** `caught-error-is-raised-again-at-the-end` in `tests/script/cases/side_effects.txt`.

**Cost.** None.
