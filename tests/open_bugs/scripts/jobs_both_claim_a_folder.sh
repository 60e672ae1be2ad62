#: Wrong answers
#: Tasks of two jobs claim work with `os.mkdir`. Both can succeed, so the work is recorded twice, or one job stops
#: though its task catches `FileExistsError`. Claim the work in the script.
#: Varies: the two jobs must publish at the same moment.
#: Shows: FAULT: \d+ pieces of work were claimed twice
# Control: the script makes the claims.
. "$(dirname "$0")/lib.bash"
up --nodes 2 --slots 1
mkdir work gates; cd work
cat > member.py <<'P'
import os, pathlib, sys, time, tessel
member, folder = sys.argv[1:3]
gates = tessel.untracked(pathlib.Path("../gates").resolve())
def claim(year):
    try:
        os.mkdir(f"{folder}/{year}")
    except FileExistsError:
        return
    with open(f"{folder}/done.csv", "a") as table:
        table.write(f"{year}\n")
if "control" not in sys.argv:
    claim = tessel.task(claim)
for year in range(30):
    (gates / f"{year}-{member}").touch()  # The members keep in step.
    while len(list(gates.glob(f"{year}-*"))) < 2 and not (gates / "ended").exists():
        time.sleep(0.001)
    tessel.sync(claim(year))
P
for attempt in 1 2 3 4 5; do
  rm -f ../gates/*; mkdir $attempt; touch $attempt/done.csv; started=() statuses=()
  for member in 0 1; do
    (timeout 50 "$T" run member.py $member $attempt $2; status=$?; touch ../gates/ended; exit $status) & started+=($!)
  done
  for one in "${started[@]}"; do wait "$one"; statuses+=($?); done
  twice=$(sort $attempt/done.csv | uniq -d | wc -l)
  [ "$twice" = 0 ] || verdict 1 "$twice pieces of work were claimed twice; the jobs ended with ${statuses[*]}"
done
verdict 0 "each piece of work was claimed once"
