# A run with an unfit call stops here, where starting again would be wrong.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER XDG_CACHE_HOME
export HOME=$D/user TESSEL_SLOTS=2; mkdir -p user/.cache work; cd work
cat > job.py <<'P'
import subprocess, sys, tessel
@tessel.task
def numbers(as_list):
    return [0, 1, 2] if as_list else (n for n in range(3))
sender = subprocess.Popen([sys.executable, "send.py", *sys.argv[2:]], start_new_session=True)
print("sender", sender.pid, file=sys.stderr)
print(sum(tessel.sync(numbers(sys.argv[1]))))
P
cat > send.py <<'P'
import os, socket, sys, time
while os.path.exists(f"/proc/{sys.argv[1]}"):
    time.sleep(0.02)
socket.create_connection(("127.0.0.1", int(sys.argv[2]))).sendall(b"order")
P
got=$("$PYTHON" - "$T" "$CONTROL" <<'P'
import contextlib, os, re, select, socket, subprocess as s, sys, time
server, gate = socket.create_server(("127.0.0.1", 0)), s.Popen(["sleep", "120"])
command = [sys.argv[1], "run", "job.py", sys.argv[2], str(gate.pid), str(server.getsockname()[1])]
run = s.Popen(command, stdin=s.DEVNULL, stdout=s.DEVNULL, stderr=open("../err", "w"))
while run.poll() is None and "starts again" not in open("../err").read():
    time.sleep(0.02)
gate.kill(); gate.wait(); run.wait()
for pid in re.findall(r"^sender (\d+)", open("../err").read(), re.M):
    with contextlib.suppress(OSError):
        while open(f"/proc/{pid}/cmdline").read():
            time.sleep(0.02)
count = 0
while select.select([server], [], [], 0)[0]:
    count += server.accept()[0].recv(9) == b"order"
print(f"exit {run.returncode}, {count}")
P
) || broken "$got"
[ "${got##* }" = 1 ]; verdict $? "$got requests; line by line: 1"
