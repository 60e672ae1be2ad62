#: Wrong answers
#: Tasks and their programs ignore the signals that their node was started ignoring, as under `nohup`, and not those that
#: the script was. So a task's `SIGHUP` does not stop its program. Start nodes with `setsid`.
#: Shows: the program ended with 0; line by line: -1
. "$(dirname "$0")/lib.bash"
starter=nohup; [ "$2" = control ] && starter=env
env --default-signal=HUP $starter "$T" up --nodes 2 --slots 1 > /dev/null || broken "tessel up failed"
mkdir study && cd study && cat > s.py <<P
import signal, subprocess, tessel
@tessel.task
def stop_model():
    model = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
    model.send_signal(signal.SIGHUP)
    model.stdin.close()
    return model.wait()
print(stop_model())
P
expected=$(env --default-signal=HUP timeout 60 "$T" run --sequential s.py)
got=$(env --default-signal=HUP timeout 60 "$T" run s.py)
[ "$got" = "$expected" ]
verdict $? "the program ended with $got; line by line: $expected"
