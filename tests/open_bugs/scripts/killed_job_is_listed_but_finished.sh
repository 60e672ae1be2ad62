#: Correct scripts that are refused
#: The same command, if an embedded job was killed just after it had finished. `tessel jobs` still lists it as one to resume.
#: Shows: (?s)FAULT: 1 jobs are listed.*stopped as it ended
. "$(dirname "$0")/job.bash"
counter job.py; printf 100 > state.txt
cat >> job.py <<'P'
from tessel.launch.embedded import Embedded  # This picks the moment.
Embedded.dismiss = lambda *_, **__: os.kill(os.getpid(), 9)
P
stops job.py; while "$T" jobs | grep -q running; do sleep 0.1; done
listed=$("$T" jobs | grep -c job.py); run job.py
[ $? != 1 ] || [ "$listed" = 0 ]; verdict $? "$listed jobs are listed"
