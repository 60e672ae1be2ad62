#: Hangs, crashes, stopped jobs and slowness
#: Ctrl-C can end the run, resumably, though you catch it.
#: Shows: FAULT: exit 1, ''
# An interrupt comes while Tessel sends a call, and the script catches that. A profiler picks the
# moment. Right: the script goes on.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER
cat > job.py <<'P'
import signal, sys, tessel
signal.signal(signal.SIGINT, signal.default_int_handler)
@tessel.task
def double(number):
    return 2 * number
def ring(frame, *_):
    if frame.f_code.co_name == "append_frame" and getattr(frame.f_locals["message"], "calls", None):
        sys.setprofile(None)
        sys.call_tracing(signal.raise_signal, (signal.SIGINT,))
tessel.sync(double(0))
sys.setprofile(ring)
try:
    while True:
        tessel.sync(double(1))
except KeyboardInterrupt:
    print(tessel.sync(double(50)))
P
timeout 60 "$T" run job.py > out; status=$?; [ $status = 124 ] && broken "the interrupt never came"
[ "$status $(cat out)" = "0 100" ]; verdict $? "exit $status, '$(cat out)'; line by line: 100"
