# A script printed on after an unguarded failure

**Found by** a model-run review of earlier fixes.

**How it showed.** A later `with` swallowed the error, and the script's "finished" was shown before the run ended with
it.

**Cause.** What follows the raising of a fatal error was shown, as a handler's output.

**Fix.** If the script ran to its end, the error counts as unseen.

**Test.** `task-fails-before-a-guarded-step` in `tests/script/cases/side_effects.txt`.

**Cost.** None.
