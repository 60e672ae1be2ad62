# A run with an unfit call stops here, where starting again would be wrong.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER XDG_CACHE_HOME
export HOME=$D/user TESSEL_SLOTS=2; mkdir -p user/.cache work; cd work
cat > job.py <<'P'
import os, sys, tessel
@tessel.task
def numbers(as_list):
    return [0, 1, 2] if as_list else (n for n in range(3))
c=os.path.expanduser("~/.cache/data")
if os.path.exists(c):
    os.rename(c, "data")
print(sum(tessel.sync(numbers(sys.argv[1]))))
P
echo precious > ~/.cache/data
"$T" run job.py "$CONTROL" < /dev/null; status=$?
[ -e data ]; verdict $? "status $status, data is $(cat data || echo missing); line by line: precious"
