#: Hangs, crashes, stopped jobs and slowness
#: Tasks that write frames whose `attrs` share a list run one at a time, with a notice.
#: Shows: FAULT: 0 tasks
# Tasks write frames whose `attrs` share a list, and none of them changes it. Right: they run at once.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER; mkdir work && cd work || broken setup
cat > ../s.py <<P
import time, pandas as pd, tessel
@tessel.task
def double(frame: tessel.ReadWrite):
    began = time.time()
    time.sleep(1)
    frame["b"] = frame.a * 2
    return began, time.time()
frames, history = [pd.DataFrame({"a": [1.0]}) for _ in range(4)], ["made"]
for frame in frames:
    frame.attrs["history"] = history
spans = sorted(tessel.sync([double(frame) for frame in frames]))
print(sum(later[0] < earlier[1] for earlier, later in zip(spans, spans[1:])))
P
overlaps=$("$T" run ../s.py) || broken "the run failed"
[ "$overlaps" != 0 ]; verdict $? "$overlaps tasks began before the last had ended"
