#: Lost data
#: A script that leaves a loop early with no exception, as at a deadline, and then calls a task, frees the results that
#: only tasks had read. If the nodes are short of room, it frees all that it had not read. Its resume runs those tasks
#: again. Keep the futures in a variable until the script ends.
#: Shows: FAULT: 3 done members ran again
exec bash "$(dirname "$0")/../../resume/cases/deadline_frees_done_results.sh" "$1" passed
