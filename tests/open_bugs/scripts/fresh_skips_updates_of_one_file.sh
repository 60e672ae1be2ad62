#: Wrong answers
#: `--fresh` goes on unasked from two files of which a stop left one behind. Resume instead.
#: Varies: only a sleep orders it.
#: Shows: FAULT: .*--fresh: exit 0
# Each of ten days adds 1 to two files, and the script reads the first. On day six it is stopped from
# outside, by `kill -9` and by Ctrl-C, and run again with `--fresh` or `--keep`. It writes no file itself.
# `control`: the script reads both files.
# Right: a.txt ends equal to b.txt or one ahead, as after any stop line by line; or the run is refused and
# changes nothing. The fault: 115 and 110, with status 0.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=2
cat > job.py <<'P'
import sys, time, tessel
@tessel.task
def deposit(path: tessel.ReadWriteFile):
    time.sleep(0.3)
    balance = int(open(path).read())
    with open(path, "w") as file:
        print(balance + 1, file=file)
for day in range(10):
    deposit("a.txt"), deposit("b.txt")
    print("day", day, [int(open(name).read()) for name in sys.argv[1:]], flush=True)
P
[ "$2" = control ] && read="a.txt b.txt" || read=a.txt
faults=0; figures=
for signal in KILL INT; do for flag in ${FLAGS:---fresh --keep}; do
  mkdir "$D/$signal$flag"; cd "$D/$signal$flag"; echo 100 | tee a.txt > b.txt
  env --default-signal=INT "$T" run ../job.py $read > ../out 2> ../err & script=$!
  for _ in $(seq 600); do sleep 0.05; grep -q "day 4" ../out && break; done
  sleep 0.1; kill -$signal $script; wait $script 2> /dev/null; stopped=$?; sleep 1.5
  grep -q "day 4" ../out && [ $stopped -gt 128 ] || broken "the first run: $(cat ../err)"
  before=$(cat a.txt b.txt | xargs)
  timeout 30 "$T" run $flag ../job.py $read > /dev/null 2> ../err; status=$?; cat ../err
  after=$(cat a.txt b.txt | xargs)
  [[ "$status $((${after/ /-}))" =~ ^0\ [01]$ ]] || { refused $status ../err && [ "$after" = "$before" ]; } || faults=1
  figures+="; $signal left $before, $flag: exit $status, $after"
done; done
cd "$D"; verdict $faults "${figures:2}"
