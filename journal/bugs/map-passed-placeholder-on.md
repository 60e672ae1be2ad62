# `tessel.map` passed `functools.Placeholder` to the task

**Found by.** A model-run tester, with `map_passes_placeholder_on`.

**How it showed.** `Placeholder-2000ocean` for `ocean-2000`.

**Cause.** A `partial`'s arguments were simply put first.

**Fix.** The mapped values fill its places.

**Test.** `tests/script/test_newer_pythons.py`.
