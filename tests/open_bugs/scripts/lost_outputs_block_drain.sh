#: Hangs, crashes, stopped jobs and slowness
#: `drain` of a dead node is refused while any job has lost outputs, even if that node never had them. Finish or discard that job first.
#: Shows: node2 may hold the last copies
. "$(dirname "$0")/lib.bash"; mkdir work; cd work
counter job.py; echo 100 > state.txt
up --nodes 2 --slots 1; stopped "$T" run job.py
"$T" down; rm -r ../cluster/data/node*; up --nodes 3; kill -9 "$(pid node2)"
"$T" drain node2; verdict $? "the drain of a node that joined after the loss"
