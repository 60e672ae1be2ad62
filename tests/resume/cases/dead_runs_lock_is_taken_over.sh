# On a full disk, the kernel may fail to mark the undo log's lock as its holder dies. This leaves the lock so.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"
cat > job.py <<'P'
import os, sys, tessel
from tessel.paths import transaction
from tessel.undo import survivors
open("out", "w").close()
if not os.path.exists(tessel.untracked("../ctl/go")):
    while survivors.kill(f"{transaction.current.run.log_folder}/watch"):
        pass
    print(transaction.current.run.log_folder, os.getpid(), flush=True)
    os.kill(os.getpid(), 9)
P
stops job.py; touch ../ctl/go
"$PYTHON" -c 'import sys; open(sys.argv[1] + "/table", "r+b", 0).write(int(sys.argv[2]).to_bytes(4, sys.byteorder))' $(cat ../first)
timeout -s KILL 100 "$T" run job.py; verdict $? "the resume"
