#: Hangs, crashes, stopped jobs and slowness
#: If tasks call `logging.basicConfig(filemode="w")`, the first runs again on a resume, though it was done. So do its
#: readers, if its result differs. Move that line to the script.
#: Shows: FAULT: the first member ran 2 times
# control: the script sets the log up.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir work; cd work
set_up='logging.basicConfig(filename="log", filemode="w")'
[ "$2" = control ] && in_script=$set_up || in_task=$set_up
cat > job.py <<P
import logging, os, tessel
$in_script
@tessel.task
def member(number):
    $in_task
    return os.urandom(8).hex()
print(tessel.sync([member(number) for number in range(3)])[0])
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped "$T" run job.py > "$D/first"
timeout 60 "$T" run job.py > "$D/second" || broken "the resume failed"
got=$(sort -u "$D/first" "$D/second" | wc -l)
[ "$got" = 1 ]; verdict $? "the first member ran $got times"
