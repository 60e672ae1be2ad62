#: Wrong answers
#: The first call of a task that opens a shared log in mode `"w"` runs again on a resume, and may give another
#: result.
#: Shows: FAULT: got 2
# A task that calls basicConfig(filemode='w') runs again on a resume, though it was done.
. "$(dirname "$0")/lib.bash"
mkdir work && cd work || broken setup
cat > ../s.py <<P
import logging, os, tessel
@tessel.task
def member(number):
    logging.basicConfig(filename="log", filemode="w")
    return os.urandom(8).hex()
results = [member(number) for number in range(3)]
tessel.untracked("seen")
os.system(f"echo {results[0]} >> seen")
tessel.barrier()
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
unset TESSEL_CLUSTER
[ "$NO_STOP" ] || stopped "$T" run ../s.py
out=$(timeout 60 "$T" run ../s.py)
got=$(sort -u seen | wc -l)
[ "$got" = "1" ]; verdict $? "got $got; line by line: 1"
