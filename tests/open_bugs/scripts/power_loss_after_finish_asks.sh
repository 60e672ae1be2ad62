#: Correct scripts that are refused
#: The next run, if the power failed just after a clean finish, where `ptrace` is forbidden or the script is a
#: container's first process. Add `--fresh`.
#: Varies: the file system may commit by itself in that instant.
#: Shows: (?s)FAULT.*stopped as it ended
. "$(dirname "$0")/drives.bash"; unset TESSEL_CLUSTER
mkdir drive/w; cd drive/w; counter job.py; printf 100 > state.txt
unshare --pid --fork --mount-proc "$T" run job.py || broken "the first run failed"
cut_power; cd drive/w
timeout 100 "$T" run job.py; verdict $? "the next run"
