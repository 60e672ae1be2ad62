#: Lost data
#: The script's machine loses power, and outputs that had appeared are empty, even if their tasks called `fsync`. A resume
#: with `--keep` goes on from those, so a script that skips the outputs that exist finishes without their done results.
#: Remove the empty files first, or leave `--keep` out.
#: Shows: FAULT: exit 0, and the members' files have 0 0 0 5000 bytes
# Each task writes, flushes and renames its file, so line by line one that exists is whole. The nodes and the head stay up.
# Right: four whole files. Controls, as a second argument: `control` only kills the run, and `sequential` runs line by line.
. "$(dirname "$0")/drives.bash"
cat > drive/job.py <<P
import os, time, tessel
@tessel.task
def simulate(out: tessel.WriteFile):
    with open(out + ".part", "w") as file:
        file.write("x" * 5000)
        file.flush()
        os.fsync(file.fileno())
    os.replace(out + ".part", out)
for member in range(4):
    if not os.path.exists(out := f"member{member}.txt"):
        simulate(out)
    if member == 2 and os.path.exists("$D/stop"):
        tessel.barrier()
        os.fsync(os.open(".", os.O_RDONLY))  # ext4 does as much by itself, every 5 s.
        open(tessel.untracked("$D/waiting"), "w").close()
        time.sleep(120)
P
sync -f drive; up --nodes 2 --slots 1; [ "$2" = sequential ] && how=--sequential
touch stop; (cd drive && exec setsid "$T" run --keep $how job.py) & run=$!; await waiting; rm stop
[ "$(cat drive/member?.txt | wc -c)" = 15000 ] || broken "the outputs have not appeared"
end_run() { kill -9 -- -$run; wait $run; } 2> /dev/null
if [ "$2" = control ]; then end_run; else cut_power end_run; fi
(cd drive && timeout 60 "$T" run --keep $how job.py) 2> err; status=$?; cat err
sizes=$(stat -c %s drive/member?.txt | xargs)
[ "$status $sizes" = "0 5000 5000 5000 5000" ] || refused $status err
verdict $? "exit $status, and the members' files have $sizes bytes; line by line: 5000 each"
