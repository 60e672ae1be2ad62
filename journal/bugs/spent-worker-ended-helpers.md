# A spent worker ended its tasks' helpers in silence

**Found by** a model-run review of the code.

**It showed as** a script that waited for ever for a file from a task's thread.

**Cause.** A worker that could take no more calls was killed, with no last look.

**Fix.** It is dismissed like an idle one. With a helper of the user's it stays, and gets no calls. One that holds GPUs or ranks
must end, so the job stops and names the helper.

**Cost.** That refusal, `helper_ends_with_gpu_call`. A node that needs room for new workers also ends such a one, and stops the
job.

**Test.** The last in `tests/files/test_late_writers.py`.
