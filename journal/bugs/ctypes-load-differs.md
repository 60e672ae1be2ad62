# Tasks loaded a ctypes library otherwise than the script

**Found by** a model-run review of the code.

**How it showed.** `get_errno()` was 0, and after `chdir` tasks ran another build.

**Cause.** `use_errno` was dropped, and a relative name was resolved at the first call.

**Fix.** The flag travels, and the loader is asked for the folder.

**Test.** `tests/ambient/cases/differences.txt`

**Cost.** None.
