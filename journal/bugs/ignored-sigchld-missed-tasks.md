# A SIGCHLD that the script ignored did not reach tasks

**Found by** reading `ambient/signals.py`.

**How it showed.** With `SIGCHLD` ignored, plain Python's `subprocess.run(["false"]).returncode` is 0. A task's was 1.

**Cause.** A worker has to wait for its children, to tell an outside kill from an answer, so it never ignores that signal.

**Fix.** It treats `SIG_IGN` there as a handler that cannot travel. A task that gets the signal runs in the script.

**Cost.** Tasks that run programs are serial in such a script.

**Test.** `script-ignores-its-children` in `tests/ambient/cases/rare.txt`.

**Left.** A script that was started with the signal ignored: `inherited_ignored_sigchld`. The same fix would make every
ensemble of programs serial under such a launcher, only to hide its programs' failures.
