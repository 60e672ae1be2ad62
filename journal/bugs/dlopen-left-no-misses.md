# A resume missed a library that `dlopen` would now find first

**Listed as** `resume_misses_new_library`, left by [an earlier fix](searches-left-no-reads.md).

**How it showed.** A task's `ctypes.CDLL("libmodel.so")` kept its old result after a new library came earlier on `LD_LIBRARY_PATH`.

**Cause.** Only a program's start noted the folders that lacked a library.

**Fix.** So does a task's `dlopen` of a bare name.

**Cost.** A look for each folder of the search path. A new library of that name later on the path also runs the call again.

**Test.** `tests/resume/cases/resume_finds_new_library.sh`.

**Left.** Libraries that the loaded one needs, or seeks by its own run path, since `dlopen` must end in a jump and cannot look
afterwards. Also compiled modules, and the script's replayed programs. The entry now shows the first.
