# A task hands a job to a service (a batch queue, say), and waits while the service's `run/busy` marker is there.
# Right: one job is submitted, and the script ends. The fault: the task is run again, submits a second job, and then never ends.
# Second argument: `control` passes `run` through tessel.untracked.
. "$(dirname "$0")/lib.bash"
mkdir queue run
(while :; do [ -e queue/go ] && { rm queue/go; echo job >> queue/jobs; sleep .5; touch run/busy; sleep .7; rm run/busy; }; sleep .05; done) & started+=($!)
cat > job.py <<'P'
import os, sys, time, tessel
queue = tessel.untracked("queue")
run = tessel.untracked("run") if sys.argv[1:] == ["control"] else "run"
@tessel.task
def submit():
    open(f"{queue}/go", "w").close()
    while not os.path.exists(f"{run}/busy"): time.sleep(0.02)
    while os.path.exists(f"{run}/busy"): time.sleep(0.02)
    return "done"
print(tessel.sync(submit()))
P
up --nodes 2 --slots 1
timeout 40 "$T" run job.py $2 > out 2> err; status=$?; tail -n 1 err
[ $status = 0 ] && [ "$(wc -l < queue/jobs)" = 1 ]
verdict $? "exit $status, $(wc -l < queue/jobs) jobs were submitted (sequential: 1)"
