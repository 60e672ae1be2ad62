#: Wrong answers
#: Under any limit on CPU time, as from a site's `ulimit -t`, a task whose program gets `SIGTERM` from outside in three
#: attempts counts as done. So does one that has a terminal or a static program. Have the task raise if its program is cut short.
#: Shows: FAULT: after 3 signals, the model took 1 steps
# `control`: no limit.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; mkdir work marks; cd work
cat > job.py <<'P'
import os, subprocess, tessel
marks = tessel.untracked("../marks")
@tessel.task
def simulate():
    attempt = len(os.listdir(marks))
    model = f"echo 1; echo $$ > {marks}/{attempt}; exec sleep 60" if attempt < 3 else "seq 3"
    return len(subprocess.run(model, shell=True, capture_output=True).stdout.split())
print(tessel.sync(simulate()))
P
[ "$2" = control ] || ulimit -t 86400
timeout 100 "$T" run job.py > ../out & run=$!
for mark in ../marks/{0,1,2}; do
  await "$mark"; until [ -s "$mark" ]; do sleep 0.05; done; kill "$(cat "$mark")"
done
wait $run || broken "the run failed"
[ "$(cat ../out)" = 3 ]; verdict $? "after 3 signals, the model took $(cat ../out) steps"
