# A run with an unfit call stops here, where starting again would be wrong.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER XDG_CACHE_HOME
export HOME=$D/user TESSEL_SLOTS=2; mkdir -p user/.cache work; cd work
cat > job.py <<'P'
import subprocess, sys, tessel
@tessel.task
def numbers(as_list):
    return [0, 1, 2] if as_list else (n for n in range(3))
subprocess.run("echo order | tee ../pipe > /dev/null", shell=True)
print(sum(tessel.sync(numbers(sys.argv[1]))))
P
got=$("$PYTHON" - "$T" run job.py "$CONTROL" <<'P'
import os, subprocess as s, sys
os.mkfifo("../pipe")
pipe = os.open("../pipe", os.O_RDWR | os.O_NONBLOCK)
status = s.call(sys.argv[1:], stdin=s.DEVNULL, stdout=s.DEVNULL)
print(f"exit {status}, {os.read(pipe, 99).count(b'order')}")
P
) || broken "$got"
[ "${got##* }" = 1 ]; verdict $? "$got requests; line by line: 1"
