#: Correct scripts that are refused
#: A job of 0.3.2 whose tasks write undeclared outputs is refused at its end after an upgrade. Finish it before upgrading.
#: Varies: it has shown only with a release that pip installed, for a reason that is not known.
#: Shows: FAULT: status 1
# A job of 0.3.2 whose tasks only write outputs that they name themselves, as in docs/files.md. It stops, and the new
# release must resume it: no file is updated. Control: the first run is of the new release too. 0.3.2 is $TESSEL_032 if set.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=2
old=$TESSEL_032
mkdir job; cd job
cat > study.py <<'PY'
import os
from pathlib import Path
from tessel import sync, task

@task
def simulate(member):
    Path(f"member{member}").write_text(f"{member * 10}\n")

for member in range(3):
    sync(simulate(member))
    if member == 1 and not os.path.exists("../go"):
        raise RuntimeError("stop here")
PY
timeout 60 "$old" run study.py 2> /dev/null; [ -e member1 ] || broken "the first run did not get far enough"; touch ../go
timeout 60 "$T" run --old-results take study.py; status=$?; got=$(cat member? | xargs)
[ "$status $got" = "0 0 10 20" ]
verdict $? "status $status, and the outputs hold: $got"
