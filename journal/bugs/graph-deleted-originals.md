# `tessel graph` deleted the originals of files that it had half updated

**Found by** a model-run test of the operator's tools.

**How it showed.** A script that updated its input proved too large to draw. The input stayed half updated, and its
original was gone.

**Cause.** The run had a temporary `TESSEL_HOME`, which held the stash.

**Fix.** It uses the user's. A new job that stops is discarded only if it has no journal; otherwise `tessel run` resumes
it.

**Test.** `tests/resume/test_line_by_line.py`, the last three tests.

**Cost.** A graph that stops may leave a job, and a graph resumes an unfinished embedded job of its command.
