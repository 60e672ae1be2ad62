# A script holds a lock file, which it removes in `finally`, while it runs a program and updates a file.
# A resume repeats the updates. CONTROL=1 leaves the program out.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"
up
echo 100 > state.txt
cat > job.py <<P
import os, tessel
@tessel.task
def step(state: tessel.ReadWriteFile):
    value = int(open(state).read())
    with open(state, "w") as file:
        file.write(str(value + 1))
def main():
    try:
        open("run.lock", "x").close()
    except FileExistsError:
        return
    try:
        os.system("true")
        for i in range(10):
            step("state.txt")
            tessel.barrier()
            if i == 4 and os.path.exists("$D/stop"):
                raise RuntimeError("stop here")
    finally:
        os.remove("run.lock")
main()
P
[ "$CONTROL" ] && sed -i /os.system/d job.py
stopped "$T" run job.py
resumed state.txt "$T" run job.py
