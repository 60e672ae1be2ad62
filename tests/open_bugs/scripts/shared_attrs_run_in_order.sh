# Tasks write frames whose `attrs` share a list, and none of them changes it. Right: they run at once.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER; mkdir work && cd work || broken setup
cat > ../s.py <<P
import time, pandas as pd, tessel
@tessel.task
def double(frame: tessel.ReadWrite):
    time.sleep(1)
    frame["b"] = frame.a * 2
def seconds(histories):
    frames = [pd.DataFrame({"a": [1.0]}) for _ in histories]
    for frame, history in zip(frames, histories):
        frame.attrs["history"] = history
    began = time.time()
    for frame in frames:
        double(frame)
    tessel.barrier()
    return time.time() - began
seconds([["made"] for _ in range(4)])
plain = seconds([["made"] for _ in range(8)])
print(int(100 * seconds([["made"]] * 8) / plain))
P
ratio=$(timeout 110 "$T" run ../s.py) || broken "the run failed"
[ "$ratio" -lt 170 ]; verdict $? "$ratio% of the time that it takes with a list for each frame"
