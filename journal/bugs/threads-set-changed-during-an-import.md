# Dask's threads failed a sound task

**Found by** a model-run tester (`dask_threads_fail_a_sound_task`).

**How it showed.** One run in ten, a task got `TypeError: 'object' object is not iterable` from Tessel's own check.

**Cause.** A library's set changed in one thread while another imported. Its old value was then a marker, which `is_setting`
iterated over.

**Fix.** All its items count as new.

**Cost.** None is known.

**Test.** `tests/ambient/test_purposes.py`.
