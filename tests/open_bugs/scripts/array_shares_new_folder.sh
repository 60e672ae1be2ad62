#: Correct scripts that are refused
#: Jobs that run at once, as in a batch array, each put a file of their own in one `WriteDir` that does not exist yet.
#: All but the first stop when their task is done. Make the folder in the script.
#: Shows: (?s)was changed by compiled code or another program.*FAULT: status 1
# control: the folder exists.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir work gates; cd work; [ "$2" = control ] && mkdir results
cat > member.py <<'P'
import os, pathlib, time, tessel
gates = tessel.untracked(pathlib.Path("../gates").resolve())
@tessel.task
def simulate(member, folder: tessel.WriteDir):
    (gates / "began").touch()
    while member == 0 and not (gates / "go").exists():
        time.sleep(0.01)
    folder.mkdir(exist_ok=True)
    (folder / f"member{member}").write_text("done")
simulate(int(os.environ["SLURM_ARRAY_TASK_ID"]), pathlib.Path("results"))
P
SLURM_ARRAY_TASK_ID=0 timeout 120 "$T" run member.py 2>&1 & started+=($!)
await "$D/gates/began"
SLURM_ARRAY_TASK_ID=1 timeout 60 "$T" run member.py || broken "member 1 failed"
touch "$D/gates/go"; wait "${started[0]}"; status=$?; names=$(ls results | xargs)
[ "$status $names" = "0 member0 member1" ]; verdict $? "status $status, and the folder has $names"
