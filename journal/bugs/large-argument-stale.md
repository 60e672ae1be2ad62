# A large argument was not read again

**Found by** model-run tests of values in memory and of large jobs.

**How it showed.** C code changed an array through a kept pointer, and every later call got its first contents.

**Cause.** After 128 MiB of hashing the array was trapped and taken to be unchanged. No trap sees a pointer.

**Fix.** The shortcut is gone. Each call hashes what it reads.

**Test.** In `tests/script/cases/shortcuts.txt`: `large-array-changes-through-a-kept-pointer`.

**Cost.** One hash of each large array at each call. `tessel.put` avoids it.

**Rejected.** Searching for holders of the address: a raw pointer leaves no trace.
