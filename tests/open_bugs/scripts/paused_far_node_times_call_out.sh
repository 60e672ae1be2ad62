#: Hangs, crashes, stopped jobs and slowness
#: A pause of any node but the function's own counts against the `timeout` of a call with `nodes`, until that node is
#: given up, 5 s later. A call with less than that to spare raises `TaskCrashed`. Allow for it, or give `retries`.
#: Shows: ran past its timeout
. "$(dirname "$0")/machines.bash"
machines a b
paused=a; [ "$2" = control ] && paused=b  # The function runs on b.
mkdir study signs && cd study && cat > s.py <<P
import os, subprocess, time, tessel
signs = tessel.untracked("$D/signs")
@tessel.task(nodes=2, timeout=3)
def model():
    open(f"{signs}/began", "w").close()
    while not os.path.exists(f"{signs}/paused"):
        time.sleep(0.02)
    return subprocess.call([*tessel.mpirun(2), "true"])
print(model())
P
for _ in 1 2 3; do  # On busy cores, the node can be given up first.
  rm -f "$D"/signs/*
  timeout 100 "$T" run s.py & script=$!
  await "$D/signs/began"
  all=$(processes_of $paused); kill -STOP $all; touch "$D/signs/paused"
  soon 8 "! kill -0 $script"
  kill -CONT $all
  wait $script || verdict 1 "a pause of $paused failed the call"
done
verdict 0 "the call outlasted the pauses of $paused"
