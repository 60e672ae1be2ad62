#: Wrong answers
#: A lock file does not make tasks take turns at a server. For an untracked file, one with a plain name or that is taken late
#: stops the run. Pass the lock through `tessel.untracked`.
#: Varies: only a sleep orders it.
#: Shows: FAULT: exit 0, the counter is
# Eight tasks add one to an untracked counter, each under a lock. Right: 8, or a refusal.
# FORM is `name` (the lock is a folder called tally.busy), `progress` (flock on tally.lock, after a line to
# an untracked progress file) or `server` (flock on tally.lock, and a server has the counter; the default). Control: a folder tally.lock.
. "$(dirname "$0")/job.bash"
cat > study.py <<'P'
import contextlib, fcntl, os, sys, time, urllib.request, tessel
from pathlib import Path
FORM, PORT = sys.argv[1:]
SHARED = Path(tessel.untracked(os.path.abspath("../ctl")))
@contextlib.contextmanager
def locked():
    if FORM in ("progress", "server"):
        with open("tally.lock", "w") as file:
            fcntl.flock(file, fcntl.LOCK_EX); yield; return
    name = "tally.busy" if FORM == "name" else "tally.lock"
    while True:
        with contextlib.suppress(FileExistsError):
            os.mkdir(name); break
        time.sleep(0.05)
    yield
    os.rmdir(name)
def counter(new=None):
    if FORM == "server":
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return int(opener.open(f"http://127.0.0.1:{PORT}/{new or ''}").read())
    if new:
        (SHARED / f"new{os.getpid()}").write_text(str(new)); os.replace(SHARED / f"new{os.getpid()}", SHARED / "tally")
    return int((SHARED / "tally").read_text())
@tessel.task
def member(n):
    if FORM == "progress":
        with open(SHARED / "progress", "a") as log:
            print("began", n, file=log)
    with locked():
        old = counter(); time.sleep(1); counter(old + 1)
tessel.sync([member(n) for n in range(8)])
print(counter())
P
cat > ../server.py <<'P'
import http.server, os
class Counter(http.server.BaseHTTPRequestHandler):
    value = "0"
    def do_GET(self):
        Counter.value = self.path[1:] or Counter.value
        self.send_response(200); self.end_headers(); self.wfile.write(Counter.value.encode())
server = http.server.HTTPServer(("127.0.0.1", 0), Counter)
print(server.server_port, file=open("../new", "w"), flush=True); os.rename("../new", "../port"); server.serve_forever()
P
"$PYTHON" ../server.py 2> /dev/null & await ../port
echo 0 > ../ctl/tally; [ "$CONTROL" ] && FORM=control
run study.py "${FORM:-server}" "$(cat ../port)" > ../out 2> ../err; status=$?; cat ../err
[ "$status $(cat ../out)" = "0 8" ] || refused $status ../err
verdict $? "exit $status, the counter is $(cat ../out); line by line, 8"
