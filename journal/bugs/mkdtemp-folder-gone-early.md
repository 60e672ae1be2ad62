# A task found the script's `mkdtemp` folder empty

**Found by** a model-run test of undeclared files.

**How it showed.** The script passed such a folder with no mode and then removed it. The task ran later, and found nothing.

**Cause.** Tasks use TMPDIR unwatched, and only `TemporaryDirectory` was excepted.

**Fix.** If a call has been made since the script got a path from `mkdtemp`, `mkstemp` or `NamedTemporaryFile`, its main
thread waits for tasks before it removes or rewrites that path, or anything in it that no call declares.
A call waits if an argument is the name of such a file that is open for writing.
Other threads do not wait to make a file there: a timer's stop file used to come only after the task that polled for it.

**Test.** `tests/conformance/cases/temporaries.txt`.

**Cost.** A loop that makes and removes one around each call runs a call at a time, unless the call declares it.
So does one that opens a log in such a folder between calls.

**Tried and undone.** Having views follow those paths. Tasks then had private copies, which broke scripts that work:
lock files excluded nobody, a request never reached the script's server, and sockets failed in such a TMPDIR.

**Since.** Their other uses are ordered too: see `tasks-race-in-mkdtemp-folder.md`.
