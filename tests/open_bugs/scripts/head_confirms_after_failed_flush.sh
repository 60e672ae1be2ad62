#: Lost data
#: A lone head's disk fails a write, if only for a moment. The head confirms that record all the same. If it then loses power, it
#: can lose all records since the error, and the job stops and needs `--fresh`. Use three heads.
#: Shows: FAULT: exit 1, and 0 of the 2 results
# The head's device refuses writes while a task is done and printed. Then the head loses power.
# Right: the resume prints the same numbers. Controls, as a second argument: `control` has no error, and `kill` no loss of power.
JOURNAL_APART=1
. "$(dirname "$0")/drives.bash"
chattr +i devices/data && chattr -i devices/data || needs "a TMPDIR with immutable files"
cat > job.py <<P
import os, time, tessel
gates = tessel.untracked("$D/gates")
@tessel.task
def measure(number):
    return os.urandom(8).hex()
for number in range(2):
    if number == 1:
        open(f"{gates}/waiting", "w").close()
        while not os.path.exists(f"{gates}/go"):
            time.sleep(0.01)
    print(tessel.sync(measure(number)), flush=True)
assert os.path.exists(f"{gates}/finish"), "stop here"
P
mkdir gates; up --nodes 2 --slots 1; "$T" down > /dev/null
head=$(basename cluster/data/head*); mv "cluster/data/$head" drive/ && ln -s "$D/drive/$head" cluster/data/; up
timeout 90 "$T" run job.py > first 2> err & run=$!; started+=($run); await gates/waiting
sync -f drive
[ "$2" = control ] || chattr +i devices/data  # The loop device now answers each write with an error.
has_aborted() { [ "$(cat "/sys/fs/ext4/$(basename "$(findmnt -no SOURCE drive)")/errors_count")" != 0 ]; }
touch gates/go; for _ in $(seq 800); do grep -q "stop here" err || has_aborted && break; sleep 0.05; done
if has_aborted; then  # Now and then the error meets the file system's own blocks, and turns it read-only.
  [ "${TRIES:=1}" -lt 5 ] || broken "the drive turns read-only"
  kill $run; TRIES=$((TRIES + 1)) TMPDIR=$(dirname "$D") bash "$HERE/$(basename "$0")" "$T" $2; exit
fi
grep -q "stop here" err || chattr -i devices/data  # A head that waits for its disk gets it back.
wait $run; grep -q "stop here" err || broken "$(cat err)"
kill -9 "$(pid "$head")"; "$T" down > /dev/null; chattr -i devices/data; [ "$2" = kill ] || cut_power
touch gates/finish; up; timeout 60 "$T" run job.py > second; status=$?
cmp -s first second; verdict $? "exit $status, and $(grep -cFf first second) of the 2 results that were printed came back"
