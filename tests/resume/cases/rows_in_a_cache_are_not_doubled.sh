# A task appends to a file under ~/.cache, and the resume skips it.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"; export HOME=$D/user; unset XDG_CACHE_HOME; mkdir -p "$HOME/.cache/model"
cat > job.py <<P
import os, tessel
@tessel.task
def member():
    with open("$HOME/.cache/model/index", "a") as index:
        index.write("row")
member(), tessel.barrier()
assert not os.path.exists("$D/stop"), "stop here"
P
stopped "$T" run job.py; finishes job.py
got=$(cat "$HOME/.cache/model/index"); [ "$got" = row ]; verdict $? "the index has '$got'"
