# A filter reads a ContextVar that the loop sets. control: the script calls the function, as no task.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=2
mkdir plain job; cat > s.py <<'P'
import contextvars, logging, time, tessel
current = contextvars.ContextVar("member", default=None)
@tessel.task
def run(member):
    time.sleep(0.3)
    logging.error("m%d", member)
def add_member(record):
    record.member = current.get()
    return True
logging.basicConfig(filename="run.log", format="[%(member)s] %(message)s")
logging.root.handlers[0].addFilter(add_member)
for member in range(3):
    current.set(member)
    run(member)
P
[ "$2" != control ] || sed -i '/^@tessel/d' s.py
(cd plain && "$T" run --sequential ../s.py > out) || broken "it fails line by line"
(cd job && "$T" run ../s.py > out); status=$?
[ $status = 0 ] && diff -r plain job; verdict $? "exit $status, $(cat job/* | xargs); line by line: $(cat plain/* | xargs)"
