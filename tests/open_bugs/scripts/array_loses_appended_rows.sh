#: Lost data
#: Tasks append to an undeclared file while another job or program does, as in a batch array. Rows are lost, and all
#: end with status 0. Sometimes all of its older rows go too. Append in the script, or give each job a file.
#: Shows: FAULT: member \d ended with 0, and has \d+ of 200 rows
# control: the script appends the rows.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir work gates; cd work
cat > member.py <<'P'
import os, pathlib, sys, time, tessel
member = int(os.environ["SLURM_ARRAY_TASK_ID"])
gates = tessel.untracked(pathlib.Path("../gates").resolve())
def record(year):
    with open("table.csv", "a") as table:
        table.write(f"{member},{year}\n")
if "control" not in sys.argv:
    record = tessel.task(record)
for year in range(200):
    if year % 5 == 0:  # The members keep in step.
        tessel.barrier()
        (gates / f"{year}-{member}").touch()
        while len(list(gates.glob(f"{year}-*"))) < 3 and not (gates / "ended").exists():
            time.sleep(0.001)
    record(year)
P
for attempt in 1 2 3 4 5; do  # Some collisions are noticed, and stop a member.
  rm -f ../gates/*; echo header > table.csv; started=()
  for member in 0 1 2; do
    (SLURM_ARRAY_TASK_ID=$member TESSEL_SLOTS=2 timeout 50 "$T" run member.py $attempt $2; status=$?
     touch ../gates/ended; exit $status) & started+=($!)
  done
  finished=(); for member in 0 1 2; do wait "${started[member]}" && finished+=($member); done
  for member in "${finished[@]}"; do
    rows=$(grep -c "^$member," table.csv)
    [ "$rows" = 200 ] || verdict 1 "member $member ended with 0, and has $rows of 200 rows"
  done
done
verdict 0 "every member that ended with 0 has all of its rows"
