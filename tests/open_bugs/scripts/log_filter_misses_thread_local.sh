#: Wrong answers
#: A log handler's filter does not find what the script put in a `threading.local` for a task's records. Use a
#: `ContextVar`.
#: Shows: FAULT: exit 0, \[None\] m0 \[None\] m1 \[None\] m2
# A filter reads a threading.local that the loop sets. control: the script calls the function, as no task.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=2
mkdir plain job; cat > s.py <<'P'
import logging, threading, time, tessel
current = threading.local()
@tessel.task
def run(member):
    time.sleep(0.3)
    logging.error("m%d", member)
def add_member(record):
    record.member = getattr(current, "member", None)
    return True
logging.basicConfig(filename="run.log", format="[%(member)s] %(message)s")
logging.root.handlers[0].addFilter(add_member)
for member in range(3):
    current.member = member
    run(member)
P
[ "$2" != control ] || sed -i '/^@tessel/d' s.py
(cd plain && "$T" run --sequential ../s.py > out) || broken "it fails line by line"
(cd job && "$T" run ../s.py > out); status=$?
[ $status = 0 ] && diff -r plain job; verdict $? "exit $status, $(cat job/* | xargs); line by line: $(cat plain/* | xargs)"
