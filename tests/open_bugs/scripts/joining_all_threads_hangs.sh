#: Hangs, crashes, stopped jobs and slowness
#: A script that joins all of `threading.enumerate()`, or waits for `threading.active_count()` to fall, waits for ever
#: for Tessel's own threads. Keep a list of yours.
#: Shows: FAULT: the script would wait for tessel-
# control: the script joins only its own threads.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
cat > study.py <<'P'
import sys, threading, tessel
own = [threading.Thread(target=tessel.task(lambda x: x + 1), args=[member]) for member in range(2)]
for thread in own:
    thread.start()
for thread in own:
    thread.join()
for thread in own if "control" in sys.argv else threading.enumerate():
    if thread is not threading.current_thread():
        thread.join(0.1)
        if thread.is_alive():
            print(thread.name)
P
left=$(timeout 60 "$T" run study.py $2) || broken "the run failed"
[ -z "$left" ]; verdict $? "the script would wait for" ${left:-nothing}
