# A finalizer ran in the middle of a call

**Found by.** Reading. A script that moved the collector's threshold then showed it.

**How it showed.** A `__del__` that updated a written dict lost 12 of 149 tasks' updates. It could also end the run with
an IndexError.

**Cause.** The collector may start at any allocation, and Tessel starts it too, between a snapshot and its trap.

**Fix.** A `__del__` that the collector runs inside one of the main thread's steps is put off, as a signal's handler is.
Weak references' callbacks cannot be, so no collection starts by itself while objects are renamed. One that Tessel
starts can still run them, which stays open.

**Test.** The two `collected-` cases in `tests/conformance/cases/finalizers.txt`.
