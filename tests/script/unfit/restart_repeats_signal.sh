# A run does not start again if it has signalled another process.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER
cat > job.py <<'P'
import os, signal, sys, tessel
os.kill(int(sys.argv[1]), signal.SIGRTMIN)
print(tessel.task(lambda items: sum(items))(n for n in range(3)))
P
got=$("$PYTHON" - "$T" <<'P'
import os, signal, subprocess as s, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGRTMIN])
status = s.call([sys.argv[1], "run", "job.py", str(os.getpid())], stdin=s.DEVNULL, stdout=s.DEVNULL)
print(f"status {status}, {len([*iter(lambda: signal.sigtimedwait([signal.SIGRTMIN], 0), None)])}")
P
) || broken "$got"
[ "${got##* }" = 1 ]; verdict $? "$got signals; line by line: 1"
