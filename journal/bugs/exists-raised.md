# `os.path.exists` raised an error

**Found by** a test in `tests/files/test_stopped_runs.py`, on a busy machine.

**How it showed.** A script polled a flag file while some path was pending. As the flag was removed, `os.path.exists` raised
`FileNotFoundError`.

**Cause.** To see whether the call concerns a pending path, Tessel asked if the path exists, and then for its kind.

**Fix.** If it has gone between the two, the script makes the call itself.

**Test.** `tests/files/test_polling.py`.

**Cost.** None.
