# A daemon read a folder's old content

**Found by** a model-run test of the fixes to publishing.

**How it showed.** The script started a daemon with `setsid`, called a task that updates a folder, and told the daemon to read that.

**Cause.** Such a call waits while a program of the script's runs, but only children and orphans in its process group were found.

**Fix.** So is an orphan in another group that began after the script started a program, if it works in the script's folder or has the script's
environment.

**Test.** `test_a_daemon_finds_what_a_task_has_written` in `tests/files/test_folders_in_use.py`.

**Cost.** Those calls wait while the daemon lives. Another process that fits the description only makes them wait.

**Rejected.** Making the script a subreaper: its `os.wait` would then meet processes that it had not started.

**Left.** A daemon that changes both its directory and its environment, or that a service manager starts.
