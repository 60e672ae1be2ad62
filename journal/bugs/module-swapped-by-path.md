# A task imported a module that the script had swapped

**Found by** a model-run study of other systems' bug reports.

**How it showed.** After `sys.modules.pop` and a change of `sys.path`, tasks got the first version.

**Cause.** What a task reaches was not scanned again.

**Fix.** The guard of that scan covers the entries of `sys.modules` that functions import.

**Test.** `tests/ambient/cases/differences.txt`

**Cost.** None.
