# Unsynced tasks update a file before and after a call that fails, once the script has caught other failures.
exec bash "$(dirname "$0")/failure_reruns_overtaken_task.sh" "$1" unsynced caught
