# A stream of the user's got tasks' lines out of order

**Found by** a full run of CI on 8b9d6170.

**How it showed.** In the case `streams/tee-closed`, the log had member 2 before member 1, in 6 runs of 15.

**Cause.** The gate in the stream's own `write` synced. That showed the next task's output in the middle of this one's.

**Fix.** Writing to the stream counts as a replay, as a log handler does, and nothing else is shown during one.

**Test.** That case, which is unchanged.
