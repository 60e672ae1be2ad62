# Tasks update a file before and after a call that fails, and the earlier one had not ended when the later was called.
exec bash "$(dirname "$0")/failure_reruns_overtaken_task.sh" "$1" unsynced
