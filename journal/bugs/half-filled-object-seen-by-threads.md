# Threads found a written object half filled

**Found by** a model-run review of earlier fixes.

**How it showed.** A pool of readers got `None` for an attribute of a model.

**Cause.** The decoder needs the real class, so the trap is off while it fills the object.

**Fix.** For that long the class has a `__getattribute__` that makes the script's other threads wait.

**Test.** `tests/script/test_filling_and_threads.py`

**Cost.** Two changes to a class at each such sync, if there are other threads. Built-in containers cannot be guarded
so.
