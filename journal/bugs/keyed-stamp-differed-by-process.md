# A cached stamp with a key, or from a helper, differed between processes

**Found by** a model-run tester (`cached_stamp_differs_by_process`).

**How it showed.** A task and the script had other names for one experiment's folder.

**Cause.** Only a function with no parameters, that named a clock itself, had its entry sent.

**Fix.** The user's helpers count, and so do keys and small frames. A call needs no trial for such an entry that it did not use. A bare stamp that is
not sent is compared, and the run starts again if it differs. To compare all of any value made a tester's ensembles serial for an unused
timing, so that was taken out. A time that a library reads for the function stays listed.

We also sent keyed entries that had read a file, which made `cached_loader_with_reused_name` right. But 6,000 calls with 3,000 keys
then took 29 s, where 0.4.0 takes 12, and that grows as the square. With at most eight keys for a worker, a plain ensemble ran in order. Neither was
kept. That script is right if its run can start again.

**Cost.** A cached function that uses `time` or `uuid` and has thousands of small entries slows each call. Calls that made another stamp run again: 42 runs for a tester's 24.

**Test.** The last cases of `tests/residue/cases/effects.txt`.
