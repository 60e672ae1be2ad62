# A pause of the far node of a call with `nodes` does not count against its `timeout`.
. "$(dirname "$0")/../../open_bugs/scripts/machines.bash"
machines a b
paused=a; [ "$2" = control ] && paused=b  # The function runs on b.
mkdir study signs && cd study && cat > s.py <<P
import os, time, tessel
signs = tessel.untracked("$D/signs")
@tessel.task(nodes=2, timeout=3)
def model():
    open(f"{signs}/began", "w").close()
    while not os.path.exists(f"{signs}/woken"):
        time.sleep(0.02)
    return 0
print(model())
P
timeout 100 "$T" run s.py & script=$!
await "$D/signs/began"
all=$(processes_of $paused); kill -STOP $all
soon 8 "! kill -0 $script"
kill -CONT $all; touch "$D/signs/woken"
wait $script || verdict 1 "a pause of $paused failed the call"
verdict 0 "the call outlasted the pause of $paused"
