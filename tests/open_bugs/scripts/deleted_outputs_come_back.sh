#: Wrong answers
#: Outputs that you deleted between two failed runs come back after an edit. Use `--fresh`.
#: Shows: FAULT: status 0.*broken
# A broken model fails twice. The user removes out/, mends the model, and runs fewer members.
# The broken model's outputs are back in out/ at the end. Control: it had failed only once.
. "$(dirname "$0")/job.bash"
cat > study.py <<'E'
import os, tessel
from pathlib import Path
MEMBERS, MODEL = 4, "broken"
@tessel.task
def simulate(member, out: tessel.WriteFile):
    Path(out).write_text(f"{MODEL}-{member}\n")
os.makedirs("out", exist_ok=True)
for member in range(MEMBERS):
    simulate(member, f"out/{member}.txt")
tessel.barrier()
assert MODEL != "broken"
E
stops study.py
[ $CONTROL ] || stops study.py
rm -r out
sed -i 's/= 4, "broken"/= 2, "mended"/' study.py
run study.py 2>../err; status=$?; cat ../err
refused $status ../err && verdict 0 "it asks"
[ "$(cat out/* | xargs)" = "mended-0 mended-1" ]
verdict $? "status $status, and out/ holds [$(cat out/* | xargs)]"
