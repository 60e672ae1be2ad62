# A run with an unfit call stops here, where starting again would be wrong.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"
cat > job.py <<'P'
import os, sys, time, tessel
RATE = 1
@tessel.task
def numbers(gate):
    while os.path.exists(f"/proc/{gate}"):
        time.sleep(0.02)
    return (n for n in range(3))
found = numbers(sys.argv[1])
print("started", file=sys.stderr)
print(RATE * sum(tessel.sync(found)))
P
unset TESSEL_CLUSTER; export TESSEL_SLOTS=2
sed 's/RATE = 1/RATE = 100/' job.py > next.py
sleep 600 & gate=$!; started+=($gate)
"$T" run job.py $gate < /dev/null > out 2> err & script=$!; started+=($script)
until grep -qs ^started err; do kill -0 $script || broken "$(cat err)"; sleep 0.05; done
[ "$CONTROL" ] || mv next.py job.py
kill $gate; wait $gate; wait $script; status=$?
[ $status != 0 ] || [ "$(cat out)" = 3 ]; verdict $? "status $status, printed $(cat out); line by line: 3"
