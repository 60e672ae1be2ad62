# `--reuse` missed an edit to what a task of 0.2.0 had read

**Found by** a model-run test of the operator's tools.

**How it showed.** A job begun on 0.2.0 was finished with `--reuse`. An undeclared input was edited, and the old answer
came back.

**Cause.** Earlier releases recorded no undeclared reads, and their records were kept like any other.

**Fix.** Once the job has finished, those records are void.

**Test.** `tests/resume/test_older_results.py`.

**Cost.** The next `--reuse` runs those tasks once more. A resume of the unfinished job still takes them unchecked.
