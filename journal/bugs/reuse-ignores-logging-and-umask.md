# --reuse ignored the log level and the umask

**Found by** model-run tests of reuse.

**How it showed.** After a change to INFO, skipped tasks logged nothing. After a tighter umask, a restored file was
readable by all.

**Cause.** Neither was in a call's fingerprint.

**Fix.** Under `--reuse` both are, where they differ from the usual.

**Test.** `tests/ambient/test_surroundings.py`

**Cost.** Such a change runs the calls again, as does adding or dropping `--reuse` on a resume of such a script.
