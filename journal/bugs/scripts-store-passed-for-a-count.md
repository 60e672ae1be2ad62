# The script's store into a library passed for the library's count

- **Found by** a model-run tester.
- **Showed:** After `found, config = [], knobs.config` and `config.value = 5`, later tasks saw the old value, with status 0.
- **Cause:** The scan saw the change. But the gate did not know `config` for a library's object, so the change was judged by how the library's own code stores there.
  That only added to it, as to a statistic. The first guess was the scan itself.
- **Fix:** A change that is no setting by those rules is one after all if the user's code assigns to an attribute or key of that name, or if a global of the script's holds the object.
  Both are asked only once a change has been seen, so a call pays nothing. Of 29 ways to change a library, each tried alone, 18 were right before, and all are now.
- **Rejected:** A hook on each store to an attribute, which every script would pay for. Following more kinds of alias, which never ends. Sending all counts, which would change
  the state, and so the fingerprints, at each call of many libraries.
- **Left:** A change with no such store, as by `append`, to an object that only a function's variable holds, if the gate cannot see where that came from.
- **Test:** Three cases with `gauges`, in `tests/ambient/installed/settings.txt`.
