# A run with an unfit call stops here, where starting again would be wrong.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER XDG_CACHE_HOME
export HOME=$D/user N=$(nice) TESSEL_SLOTS=2; mkdir -p user/.cache work; cd work
cat > job.py <<'P'
import os, subprocess, sys, time, tessel
@tessel.task
def numbers(gate, as_list):
    while os.path.exists(f"/proc/{gate}"):
        time.sleep(0.02)
    return [0, 1, 2] if as_list else (n for n in range(3))
R=int(open('p').read())
found = numbers(*sys.argv[1:])
print("started", file=sys.stderr)
print(R * sum(tessel.sync(found)))
P
echo 1 > a; echo 100 > b; ln -s a p
sleep 60 & gate=$!
"$T" run job.py $gate "$CONTROL" < /dev/null > ../out 2> ../err & script=$!
until grep -qs ^started ../err; do kill -0 $script || broken "$(cat ../err)"; sleep 0.05; done
ln -sfn b p
kill $gate; wait $gate; wait $script; status=$?
[ $status != 0 ] || [ "$(cat ../out)" = 3 ]; verdict $? "exit $status, printed $(cat ../out); want 3; again $(grep -c 'and starts again' ../err)"
