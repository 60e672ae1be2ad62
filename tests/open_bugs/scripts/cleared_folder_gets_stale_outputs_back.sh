#: Wrong answers
#: After an edit, a stopped run's outputs return to a folder that the script clears. Use `--fresh`.
#: Shows: FAULT: status 0.*broken
# The script clears out/ first. It fails; the user mends the model and lowers the number of members.
# The resume ends with the broken model's outputs in out/, beside the new ones. One run of the edited script
# leaves three files, and so do both runs under plain Python. Control: the resume has --keep.
. "$(dirname "$0")/job.bash"
cat > study.py <<'E'
import os, shutil, tessel
from pathlib import Path
MEMBERS, MODEL = 6, "broken"
@tessel.task
def simulate(member, out: tessel.WriteFile):
    Path(out).write_text(f"{MODEL}-{member}\n")
shutil.rmtree("out", ignore_errors=True)
os.makedirs("out")
for member in range(MEMBERS):
    simulate(member, f"out/{member}.txt")
tessel.barrier()
assert MODEL != "broken"
E
stops study.py
sed -i 's/= 6, "broken"/= 3, "mended"/' study.py
run ${CONTROL:+--keep} study.py 2>../err; status=$?; cat ../err
refused $status ../err && verdict 0 "it asks"
[ "$(cat out/* | xargs)" = "mended-0 mended-1 mended-2" ]
verdict $? "status $status, and out/ holds [$(cat out/* | xargs)]"
