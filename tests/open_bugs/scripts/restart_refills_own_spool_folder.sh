#: Wrong answers
#: A run that starts again makes a file anew that another program has read, or has taken from a folder that the run made.
#: So a request in it is sent twice. Pass the folder to `tessel.untracked`.
#: Shows: FAULT: exit 0, 2 requests
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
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
[ "$count" = 1 ]; verdict $? "exit $status, $count requests; line by line: 1"
