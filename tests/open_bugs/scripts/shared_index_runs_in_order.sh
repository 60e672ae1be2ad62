#: Hangs, crashes, stopped jobs and slowness
#: Tasks that write frames that share an index object run one at a time, with a notice. Give each `index.copy()`.
#: Shows: FAULT: 0 tasks
# Tasks write frames that share an index object, and none of them changes it. Right: they run at once.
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
days = pd.date_range("2020", periods=1)
frames = [pd.DataFrame({"a": [1.0]}, days) for _ in range(4)]
spans = sorted(tessel.sync([double(frame) for frame in frames]))
print(sum(later[0] < earlier[1] for earlier, later in zip(spans, spans[1:])))
P
overlaps=$("$T" run ../s.py) || broken "the run failed"
[ "$overlaps" != 0 ]; verdict $? "$overlaps tasks began before the last had ended"
