# After a failure, an overtaken task runs again

**Found by** a model-run tester (`failure_reruns_overtaken_task`).

**How it showed.** Tasks updated a file before and after a call that failed. In 7 runs of 10 the earlier task ran again, and as it
was not repeatable, the file lacked its row until the resume.

**Cause.** Going back needs the file's last version before the failure, which the nodes may have freed.

**Fix.** None yet.

**Cost.** None is known.

**Test.** The open bug of that name.
