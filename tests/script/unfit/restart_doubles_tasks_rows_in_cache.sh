# A run with an unfit call stops here, where starting again would be wrong.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER XDG_CACHE_HOME
export HOME=$D/user TESSEL_SLOTS=2; mkdir -p user/.cache work; cd work
cat > job.py <<'P'
import os, sys, tessel
@tessel.task
def numbers(as_list):
    return [0, 1, 2] if as_list else (n for n in range(3))
@tessel.task
def add():
    with open(os.path.expanduser("~/.cache/rows"), "a") as file:
        file.write("task\n")
tessel.sync(add())
print(sum(tessel.sync(numbers(sys.argv[1]))))
P
echo old > ~/.cache/rows
"$T" run job.py "$CONTROL" < /dev/null; status=$?; rows=$(xargs < ~/.cache/rows)
[ "$rows" = "old task" ]; verdict $? "status $status, rows: $rows; line by line: old task"
