#: Lost data
#: Two lines have each made hundreds of calls, when a call of one changes an undeclared file for the first time, and the other's next call reads
#: it too early. That call's input has been freed, and cannot be made again, so the job stops. The same can follow any writer if unchecked calls'
#: inputs exceed 1 GiB, or the disks are nearly full. So can two unsynced calls that declare and write the file, if the first is not repeatable.
#: The same command does the earlier calls anew. It may stop again if those read no
#: undeclared file. Declare the file in its readers, or sync its writer.
#: Varies: nothing says when the nodes free a version.
#: Shows: (?s)FAULT: ''.*had to run again
exec bash "$(dirname "$0")/../../resume/cases/late_stale_read_keeps_done_steps.sh" "$1" daily
