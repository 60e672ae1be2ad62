# A thread named `tessellate` did not wait for files

**Found by** a model-run review of the code.

**How it showed.** It found no file where a task was writing one.

**Cause.** Tessel knew its own threads by the start of their names.

**Fix.** A thread is Tessel's only if it also starts in Tessel's code.

**Test.** In `tests/script/cases/shortcuts.txt`: `thread-has-a-name-like-tessels`.

**Cost.** None.
