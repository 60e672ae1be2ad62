#: Lost data
#: Tasks of several jobs, as in a batch array, commit to one undeclared SQLite database. Its locks exclude nobody, so
#: committed rows are lost, and all end with status 0. Commit in the script, or untrack the database's folder.
#: Shows: FAULT: member \d ended with 0, and has \d+ of 20 rows
# control: the database's folder is untracked.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir -p work/data gates; cd work
query() { "$PYTHON" -c 'import sqlite3, sys; print(*sqlite3.connect("data/results.db", isolation_level=None).execute(sys.argv[1]).fetchone() or ())' "$1"; }
query 'create table results (member, year)'
cat > member.py <<'P'
import contextlib, os, pathlib, sqlite3, sys, time, tessel
member = int(os.environ["SLURM_ARRAY_TASK_ID"])
gates = tessel.untracked(pathlib.Path("../gates").resolve())
if "control" in sys.argv:
    tessel.untracked("data")
@tessel.task
def record(year):
    with contextlib.closing(sqlite3.connect("data/results.db", timeout=60)) as database, database:
        database.execute("insert into results values (?, ?)", (member, year))
for year in range(20):
    (gates / f"{year}-{member}").touch()  # The members keep in step.
    while len(list(gates.glob(f"{year}-*"))) < 3 and not (gates / "ended").exists():
        time.sleep(0.001)
    tessel.sync(record(year))
P
for attempt in 1 2 3 4 5; do  # Some collisions are noticed, and stop a member.
  rm -f ../gates/*; query 'delete from results'; started=()
  for member in 0 1 2; do
    (SLURM_ARRAY_TASK_ID=$member TESSEL_SLOTS=2 timeout 50 "$T" run member.py $attempt $2; status=$?
     touch ../gates/ended; exit $status) & started+=($!)
  done
  finished=(); for member in 0 1 2; do wait "${started[member]}" && finished+=($member); done
  for member in "${finished[@]}"; do
    rows=$(query "select count(*) from results where member = $member")
    [ "$rows" = 20 ] || verdict 1 "member $member ended with 0, and has $rows of 20 rows"
  done
done
verdict 0 "every member that ended with 0 has all of its rows"
