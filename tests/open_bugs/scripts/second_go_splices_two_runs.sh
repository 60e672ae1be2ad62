#: Wrong answers
#: An analysis that is run twice after a failed job shows lines of both goes. Give `--keep`.
#: Varies: only a sleep orders it.
#: Shows: FAULT: exit 0, and the output of one
# A job stops, its model loop is turned off, and the analysis is run. The script prints the seed that it has drawn.
# Right: the printed seed is the one that the results used, or the run stops. `control` gives --keep.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w && cd w && touch run-models
cat > s.py <<'P'
import glob, os, pathlib, random, time, tessel
@tessel.task
def model(out: tessel.WriteFile):
    pathlib.Path(out).write_text("history")
seed = random.SystemRandom().randrange(10**9)
print("bootstrap seed", seed, flush=True)
if os.path.exists("run-models"):
    for member in range(2):
        model(f"{member}.txt")
    tessel.barrier()
    raise RuntimeError("the plot failed")
time.sleep(1)  # Loading observations.
print(len(glob.glob("*.txt")), "members, resampled with", seed)
P
timeout 80 "$T" run s.py < /dev/null > /dev/null 2>&1; [ -e 1.txt ] || broken "the first run made nothing"
rm run-models
timeout 80 "$T" run ${2:+--keep} s.py < /dev/null > "$D/out" 2> "$D/err"; status=$?; cat "$D/err" "$D/out"
refused $status "$D/err" && verdict 0 "it stopped to ask"
seeds=$(awk '{print $NF}' "$D/out" | sort -u | wc -l)
[ "$status $seeds" = "0 1" ]; verdict $? "exit $status, and the output of one command names $seeds seeds"
