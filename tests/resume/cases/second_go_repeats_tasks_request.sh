# An analysis whose task has used a server is not run again unasked.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER
cat > server.py <<'P'
import pathlib, select, socket
tcp = socket.create_server(("127.0.0.1", 0))
(unix := socket.socket(socket.AF_UNIX)).bind("socket"); unix.listen()
pathlib.Path("port").write_text(str(tcp.getsockname()[1])); pathlib.Path("records").touch()
while ready := select.select([tcp, unix], [], [], 170)[0]:
    with ready[0].accept()[0] as line, open("records", "ab", 0) as records:
        records.write(line.recv(99)); line.sendall(b".")
P
"$PYTHON" server.py & started+=($!); disown; await records
mkdir w && cd w && touch run-models
cat > s.py <<P
import glob, os, pathlib, socket, tessel
def send(family, address, text):
    with socket.socket(family) as line:
        line.connect(address); line.sendall(text.encode()); line.recv(1)
@tessel.task
def model(out: tessel.WriteFile):
    pathlib.Path(out).write_text("history")
@tessel.task
def publish(count):
    send(socket.AF_INET, ("127.0.0.1", $(cat ../port)), f"task:{count} ")
if os.path.exists("run-models"):
    for member in range(2):
        model(f"{member}.txt")
    tessel.barrier()
    raise RuntimeError("the plot failed")
count = len(glob.glob("*.txt"))
tessel.sync(publish(count))
P
timeout 80 "$T" run s.py < /dev/null > /dev/null 2>&1; [ -e 1.txt ] || broken "the first run made nothing"
rm run-models
timeout 80 "$T" run ${2:+--keep} s.py < /dev/null 2> "$D/err"; status=$?; cat "$D/err"
refused $status "$D/err" && [ "$(cat ../records)" = "task:0 " ]
verdict $? "it should ask; the server got: $(cat ../records)"
