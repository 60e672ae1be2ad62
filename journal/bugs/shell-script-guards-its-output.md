# A shell script's `set -C` and `umask` were missed

**Found by** a model-run test of publishing.

**How it showed.** A task's script refused to overwrite its `WriteFile`, and overwrote it. Another made its output
private, and a later task's rewrite opened it to all.

**Cause.** Both are told from the task's code, and the shell scripts that it starts were not read.

**Fix.** Only in part: the `.sh` files that the code names are searched too.

**Test.** `tests/files/cases/publishing.txt`, `shell-script-*`.

**Cost.** Such calls wait for the path's last writer, and a job from before the fix runs them again when it resumes.

**Left.** Compiled programs. The view cannot tell their exclusive open from that of `cp`, and giving every task the
old file would make calls depend on what an earlier run left.
