# A rank wakes after its paused machine was given up, and goes on writing. That leaves nothing in the job's folder.
. "$(dirname "$0")/../../open_bugs/scripts/machines.bash"
machines a b c
mkdir study signs && cd study && cat > rank.py <<P
import contextlib, os, socket, time
rank, signs = os.environ["OMPI_COMM_WORLD_RANK"], "$D/signs"
def write():
    os.makedirs(f"out{rank}", exist_ok=True)
    open(f"out{rank}/rows", "a").close()
write()
if rank == "1" and not os.path.exists(f"{signs}/began"):
    with open(f"{signs}/draft", "w") as file:
        print(socket.gethostname(), os.getpid(), file=file)
    os.rename(f"{signs}/draft", f"{signs}/began")
    while not os.path.exists(f"{signs}/go"):
        time.sleep(0.02)
with contextlib.suppress(OSError):
    write()
P
cat > s.py <<P
import subprocess, sys, tessel
tessel.untracked("$D/signs")
@tessel.task(nodes=2)
def model():
    subprocess.check_call([*tessel.mpirun(2), sys.executable, "-S", "rank.py"])
model()
P
timeout 100 "$T" run s.py & script=$!
await "$D/signs/began"; read -r machine rank < "$D/signs/began"
all=$(processes_of "$machine"); kill -STOP $all
touch "$D/signs/go"; wait $script || broken "the run failed"
echo "As the job ended:" $(ls -A)
# A machine's processes wake in any order.
kill -CONT "$rank" 2> /dev/null; soon 60 "! grep -v ') Z' /proc/$rank/stat"; kill -CONT $all 2> /dev/null
soon 60 "'$T' status | grep '3 up; 0 of 3 slots'" || broken "the node did not return"
got=$(LC_ALL=C ls -A | xargs); [ "$got" = "out0 out1 rank.py s.py" ]
verdict $? "the folder has: $got"
