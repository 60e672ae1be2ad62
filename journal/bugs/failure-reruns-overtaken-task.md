# After a failure, an overtaken task runs again

**Found by** a model-run tester (`failure_reruns_overtaken_task`).

**How it showed.** Tasks updated a file before and after a call that failed. In 7 runs of 10 the earlier task ran again, and as it
was not repeatable, the file lacked its row until the resume.

**Cause.** Going back needs the file's last version before the failure, which the nodes may have freed.

**Fix.** A version that had settled when its replacer was called is kept until no failure can come before that replacer. A path has at
most one such. To keep the others too would hold whole histories behind one slow call, so that fix left `failure_reruns_unsynced_task` open. 0.4.0 has that too.

**Cost.** One more stored version for each such path.

**Test.** `tests/resume/cases/failure_reruns_overtaken_task.sh`.

**Second fix, for unsynced tasks.** The master already kept a replaced version while an untrusted call between its producer and its replacer had
not run, since that might read it. It let go at the very moment at which that call failed. Now the job's earliest failure keeps those versions, which
are at most one for each path. Test: `failure_keeps_unsynced_version.sh`. `test_files_after_a_failure.py` now catches an earlier failure
first, so that this fix does not apply there. A model-run tester found that it reached its Ctrl-C branch in none of 18 runs, before or after.

**Third fix, for failures after the first.** The master does not know which failures the script has caught, and to keep versions for all would grow without bound.
But a script that goes on calling after a failure has either caught it or not yet heard of it. So failures are grouped by whether their calls were made before an earlier one was known,
and the first group and the last two keep their versions. Test: `failure_after_caught_ones_keeps_version.sh`. `test_files_after_a_failure.py` now fails on a trusted line instead.

**Left.** A trusted line's failure. Its neighbours' versions were never stored.
