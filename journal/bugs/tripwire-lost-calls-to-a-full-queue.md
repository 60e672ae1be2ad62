# The tripwire lost its answers if Python's queue was full

**Found by** a model-run review.

**How it showed.** It was found by reading. A refusal, or the arming of a library, could be lost.

**Cause.** `Py_AddPendingCall` can fail, and nothing checked it.

**Fix.** A thread now waits for room. The digests of cached values, which take any exception for a value that cannot be compared,
also put the script's signal handlers off.

**Cost.** None is known.

**Test.** `tests/residue/test_tripwire.py`.
