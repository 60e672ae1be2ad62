# A script under a tracer (a debugger, coverage) updates a file and ends with `raise SystemExit(1)`. It is run twice.
# Right: the second run resumes, and the balance is 101. control: sys.exit(1).
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=2
cat > job.py <<'P'
import sys
sys.settrace(lambda *_: None)
import tessel
@tessel.task
def deposit(path: tessel.ReadWriteFile):
    balance = int(open(path).read())
    with open(path, "w") as file:
        file.write(str(balance + 1))
deposit("balance.txt")
if "control" in sys.argv:
    sys.exit(1)
raise SystemExit(1)
P
echo -n 100 > balance.txt
for run in 1 2; do timeout 60 "$PYTHON" job.py $2; done
[ "$(cat balance.txt)" = 101 ]; verdict $? "balance $(cat balance.txt)"
