# Autograd crashed on a trapped table of hooks

**Found by** a model-run tester (`hook_on_result_crashes`).

**How it showed.** The script died in `backward()`.

**Cause.** The written handle has a weak reference to a table that compiled code owns, and reads unchecked.

**Fix.** A call waits if it writes an `OrderedDict` that has a weak reference.

**Cost.** None is known.

**Test.** The case of that name in `tests/libraries/cases/whole.txt`.
