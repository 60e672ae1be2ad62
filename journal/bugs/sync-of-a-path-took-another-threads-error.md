# A sync of a path took another thread's exception

**Found by** reading, and then shown by a script.

**How it showed.** A sound member of a thread pool synced a folder in which its neighbour's call failed, and got that error.

**Cause.** Publishing raised any failure that the script had not caught yet, though its own call was about to.

**Fix.** Such a failure counts as caught, so the thread finds the files as the task left them.

**Test.** `sync-of-a-path-leaves-another-threads-error` in `tests/conformance/cases/process.txt`.

**Cost.** None is known.
