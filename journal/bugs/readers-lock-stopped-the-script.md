# A task's HDF5 lock kept the script from writing a file again

**Found by** a run of the suite on a busy machine.

**How it showed.** A loop wrote `year.nc` and passed it, opened lazily, to a task. The next `to_netcdf` raised `PermissionError`.

**Cause.** A task reads an undeclared file in place, and HDF5 takes a shared `flock` on it. The script had run ahead, and HDF5 does
not wait for its exclusive one.

**Fix.** A shared lock that a task takes on such a file without waiting is released at once. It still fails if a writer has the file.
A read that the script's write overtakes is found to be stale, as before.

**Cost.** That lock no longer keeps another job's writer out. The script can still fail if it asks in the instant between the two system calls.

**Test.** `a-readers-shared-lock-does-not-keep-the-script-from-writing`, in `tests/undeclared/cases/locks.txt`.
