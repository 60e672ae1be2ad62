#: Hangs, crashes, stopped jobs and slowness
#: Under `--reuse`, a task that reads one field of `args` runs again when another changes. Pass it the field.
#: Shows: FAULT: 6 members ran
. "$(dirname "$0")/job.bash"
cat > job.py <<'P'
import argparse, sys, tessel
args = argparse.Namespace(members=int(sys.argv[1]), years=100)
@tessel.task
def model(member):
    return member * args.years
tessel.sync([model(member) for member in range(args.members)])
P
for members in 4 6; do finishes --reuse --report ../report.json job.py $members; done
ran=$(figure ../report.json executed); [ "$ran" = 2 ]; verdict $? "$ran members ran, and 2 are new"
