#: Wrong answers
#: Unsynced tasks update a file before and after a call that fails, and that call's line has made
#: hundreds of calls (16 in a job that stores much). The earlier task runs again, though it was done.
#: If it is not repeatable, the file lacks its update until the resume, and so may other files. The run names up to three.
#: Varies: nothing says when the nodes free a version.
#: Shows: FAULT: the table has no row of the done task
exec bash "$(dirname "$0")/../../resume/cases/failure_reruns_overtaken_task.sh" "$1" unsynced trusted
