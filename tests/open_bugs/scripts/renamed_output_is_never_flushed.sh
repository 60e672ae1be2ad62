#: Lost data
#: The script renames a synced output, or a folder that holds one, and its machine loses power within about 30 s. If the job
#: has finished by then, the file is empty and the nodes' copies are gone, even if its task called `fsync`. Call `os.sync()`
#: at the script's end.
#: Shows: FAULT: after status 0 and a loss of power, final.txt has 0 bytes and results/field.txt has 0
# A task writes and flushes its files, and the script gives them their final names. The job ends, and then the power fails.
# Right: both are whole. Controls, as a second argument: `control` renames nothing, and `sequential` runs line by line.
. "$(dirname "$0")/drives.bash"
cat > drive/job.py <<'P'
import os, sys, tessel
@tessel.task
def simulate(out: tessel.WriteFile):
    with open(out, "w") as file:
        file.write("x" * 5000)
        file.flush()
        os.fsync(file.fileno())
name, folder = ("final.txt", "results") if "control" in sys.argv else ("draft.txt", "results.new")
os.mkdir(folder)
simulate(name)
simulate(f"{folder}/field.txt")
tessel.barrier()
if name != "final.txt":
    os.replace(name, "final.txt")
    os.rename(folder, "results")
for each in "results", ".":
    os.fsync(os.open(each, os.O_RDONLY))
P
up --nodes 2 --slots 1
(cd drive && timeout 60 "$T" run $([ "$2" = sequential ] && echo --sequential) job.py $2) || broken "the run failed"
cut_power
one=$(stat -c %s drive/final.txt); other=$(stat -c %s drive/results/field.txt)
[ "$one $other" = "5000 5000" ]
verdict $? "after status 0 and a loss of power, final.txt has $one bytes and results/field.txt has $other; line by line: 5000"
