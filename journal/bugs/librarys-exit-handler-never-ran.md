# A library's exit handler never ran

**Found by** a review of what a worker's end drops (`librarys_exit_handler_never_runs`).

**How it showed.** A library's writer kept rows for a thread, which an `atexit` handler drained. Its file never appeared, with status 0.

**Cause.** A library's handler with no arguments counts as that process's own, and workers are killed.

**Fix.** A worker that has a leftover thread or program runs those that are methods of a live thread, or of an object with one, at its
[last look](last-look-at-helpers.md), and takes no more calls. What they write is a late write, so an append is made, and
anything else stops the job by name.

To refuse each such handler was rejected: tqdm and Dask register one in plain use. To run them after each task would shut down
Dask's pool under the next.

At first it ran all that tasks' calls had registered. Then every job that used joblib stopped, for a folder that its handler
removes, and `kept-pool-prints` failed. That also took the stop for [a helper's removal](helpers-deeds-were-dropped.md), since undone.
With that gone, joblib was right under the wide rule too. The rule stays narrow, since a handler that tidies up may write as well.
It first missed a writer that is itself the thread, which a model-run tester found.

**Cost.** The job's end waits for those handlers, for up to 30 s.

**Test.** The cases `exit-handler-` in `tests/ambient/installed/routines.txt`.

**Left.** Any other handler, and a worker that ends with a call on GPUs or nodes. The entry now shows the first.
