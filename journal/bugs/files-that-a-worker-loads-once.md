# A file that a worker loads once counted only for its first call

**Found by** a model-run test of scripts as scientists write them, and by one of the core.

**How it showed.** Tasks loaded a table through `functools.cache`, as the manual advises. An earlier task rewrote the table, and 11 of
12 members used the old one, in one run with no fault. After an edit of the table, of a module that tasks import or of a library that a
model links to, `--reuse` and a resume kept about 96 of 100 old results.

**Cause.** A read was charged to the call that opened the file. Later calls on that worker found the cache filled, and had no reads to check.

**Fix.** The view tags what is used while a cache is filled. The worker remembers those paths, and the files of the modules and
libraries that it has loaded. Each later call looks at them again before it starts, so they are its reads too. A cache whose files have
changed is emptied. See `worker/files/retained.py`.

**Considered.** Charging the first call's report to later calls. A library that a task builds and the script later removes would then stop the run.

**Tests.** `tests/undeclared/test_loaded_once.py`, and the first two cases of `tests/undeclared/cases/once.txt`.

**Cost.** Such calls now count as users of undeclared files: each makes one `lstat` a file, and a sync of its result waits for earlier tasks.
A cache that over 32 calls have filled from files is emptied.

**Left.** Data that a library reads once, such as a `matplotlibrc` that only tasks load.

**Found by a model-run test of the fix.** A cache that is filled from another, already full, had no files; it now takes the other's. And a cache
is emptied even if its filling was right and the script changed the file later. Past 32 entries the new result then passed unseen; such caches now
tell of every fill, so the run is refused. If the file is gone, the task raises. Both were right before only while no new worker started.
