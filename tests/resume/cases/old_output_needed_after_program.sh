# The script logs `uname` by a program, and its tasks overwrite last week's outputs (20 MB), which nothing reads. It stops, and is resumed from
# a login node that has another TESSEL_HOME and cannot reach the first. `control`: no program. Right: it resumes.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"
up --nodes 2 --slots 1; mkdir exp; cd exp; for i in 0 1 2 3; do head -c 20000000 /dev/urandom > out$i; done
cat > study.py <<P
import os, subprocess, tessel
@tessel.task
def model(member, out: tessel.WriteFile):
    with open(out, "w") as file:
        file.write(str(member))
if "$2" != "control":
    subprocess.run(["uname"])
for member in range(4):
    model(member, f"out{member}")
    if member == 1 and os.path.exists("$D/stop"):
        tessel.barrier()
        raise RuntimeError("stop here")
P
stopped "$T" run study.py; rm -rf "$D/home"
timeout 60 "$T" run study.py; status=$?
[ "$status $(cat out? | head -c 9 | tr -d '\0')" = "0 0123" ]; verdict $? "exit $status"
