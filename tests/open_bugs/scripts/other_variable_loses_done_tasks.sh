#: Lost data
#: Runs that differ only by an environment variable are one job, so one that finishes discards a stopped one's done tasks.
#: Give each its own `--job`.
#: Shows: FAULT: it drew \w+, and then \w+
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w && cd w
cat > s.py <<P
import os, tessel
@tessel.task
def draw(scenario):
    return scenario + os.urandom(8).hex()
print(tessel.sync(draw(os.environ["SCENARIO"])), flush=True)
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped env SCENARIO=low "$T" run s.py > ../first
[ "$CONTROL" ] || SCENARIO=high timeout 120 "$T" run s.py
again=$(SCENARIO=low timeout 120 "$T" run s.py) || broken "the resume failed"
[ "$again" = "$(cat ../first)" ]; verdict $? "it drew $(cat ../first), and then $again"
