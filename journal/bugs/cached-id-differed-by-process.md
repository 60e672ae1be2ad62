# A cached id differed between processes

**Found by** a model-run tester (`cached_id_differs_by_process`, `cached_fit_keeps_its_timings`, `cached_random_array_is_refused`,
`cached_file_removed`).

**How it showed.** Each worker had its own `uuid4` from a cached function. A cached random array or list of timings was refused,
and a cached file that had been removed was missing.

**Cause.** Each process filled the cache for itself.

**Fix.** A small, plain entry now travels as residue if its fill drew from the system or a global generator. For a function with
no parameters, it also does if that names a clock or has opened a file. A call that made the same value needs no trial. A later
fill that raises where an earlier one succeeded is refused. We did not do this for every entry: an integer may be a handle, and
with a key for each member every call would need a trial with all earlier entries. So `cached_loader_with_reused_name`,
`cached_stamp_differs_by_process` stays open.

A fill that draws from a seeded generator counts as an effect, since the task's later draws differ for it.

**Cost.** Such calls' results wait until they retire. Those that made another value run again.

**Test.** The last cases of `tests/residue/cases/effects.txt`.
