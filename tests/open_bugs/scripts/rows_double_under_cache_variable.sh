#: Wrong answers
#: A resume undoes nothing under `XDG_CACHE_HOME`, so rows there double. Keep outputs elsewhere.
#: Shows: FAULT: the table is \[0 1 0 1
# XDG_CACHE_HOME names the user's scratch folder, to spare the home's quota, and the job writes its table on scratch.
# A resume leaves that table as it is, and the rows double, with no word. Control: the variable names scratch/cache.
. "$(dirname "$0")/job.bash"
mkdir -p ../scratch/experiment; export XDG_CACHE_HOME=$D/scratch${CONTROL:+/cache}
cat > study.py <<'E'
import os, tessel
CTL = tessel.untracked(os.path.abspath("../ctl"))
@tessel.task
def simulate(member):
    return member * member
for member in range(3):
    assert member < 2 or not os.path.exists(f"{CTL}/stop")
    with open("../scratch/experiment/table.csv", "a") as file:
        print(tessel.sync(simulate(member)), file=file)
E
touch ../ctl/stop; stops study.py; rm ../ctl/stop
run study.py 2>../err; status=$?; cat ../err
refused $status ../err && verdict 0 "it asks"
got=$(xargs < ../scratch/experiment/table.csv)
[ "$got" = "0 1 4" ]
verdict $? "the table is [$got]; [0 1 4] is right"
