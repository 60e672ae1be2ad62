# Workers froze different values of a global array

**Found by** a model-run test of values and output.

**How it showed.** A kernel gave 1, 2, 1, 2 where line by line it gives only 1.

**Cause.** Only numbers and strings were checked for changes.

**Fix.** A changed array is refused in the same way.

**Test.** `tests/ambient/cases/differences.txt`

**Cost.** Each call hashes the global arrays of its kernels.
