#: Correct scripts that are refused
#: A run with a call that cannot run apart does not start again by itself while a thread of the script's, which is no daemon,
#: has yet to end. Join it in a `finally`, or add `--undo`.
#: Shows: (?s)FAULT: exit 1.*add --undo
. "$(dirname "$0")/job.bash"
cat > job.py <<'P'
import threading, tessel
threading.Thread(target=threading.main_thread().join).start()
print(sum(tessel.task(lambda: (n for n in range(4)))()))
P
run job.py; verdict $? "exit $?"
