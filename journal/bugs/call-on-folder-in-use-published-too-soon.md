# A call on a folder in use was published too soon

**Found by** a model-run test of the fixes to publishing.

**How it showed.** With a process pool, or a log open in the folder, a clean-up task that came after a failed check
deleted the raw data. A call on a folder and paths in it, or on a folder that had just appeared, stopped with a false
"changed by another program".

**Cause.** Such a call waits for its output. That was done while its entry was half made, before the call's other paths
were entered, and with no regard to earlier tasks.

**Fix.** It goes the way of files with hard links: once the whole call is entered, and only if no task up to it has failed.

**Test.** `tests/files/test_folders_in_use.py`.

**Cost.** The call also waits for all earlier tasks. Each version is kept like any that the script syncs, so a long
series of them can fill the stores. Not keeping them was rejected, since a resumed run would then repeat every step.
