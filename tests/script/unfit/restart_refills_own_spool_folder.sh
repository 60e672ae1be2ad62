# A run does not start again if a file has been taken from a folder that it made.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER
cat > job.py <<'P'
import os, sys, time, tessel
os.mkdir("spool")
open("spool/request", "w").close()
while os.path.exists(f"/proc/{sys.argv[1]}"):
    time.sleep(0.02)
print(tessel.task(lambda items: sum(items))(n for n in range(3)))
P
mkdir taken; sleep 600 & gate=$!; started+=($gate)
"$T" run job.py $gate < /dev/null & script=$!; started+=($script)
await spool/request; mv spool/request taken
kill $gate; wait $gate; wait $script; status=$?
count=$(find spool taken -name request | wc -l)
[ "$count" = 1 ]; verdict $? "status $status, $count requests; line by line: 1"
