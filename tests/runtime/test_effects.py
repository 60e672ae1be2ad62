"""What a worker takes for an effect outside its view, which keeps a function from being raced."""

import json
import subprocess
import sys

PRIVATE = {
    "a file in the script's folder": "open(f'{tmp}/project/out', 'w').close()",
    "a read of a temporary file": "open(f'{tmp}/there').close()",
    "a temporary file": "tempfile.NamedTemporaryFile().close()",
    "a temporary folder": "d = tempfile.mkdtemp(); os.system(f'touch {d}/a'); os.remove(d + '/a')",
    "a program": "subprocess.run(['true', 'curl.nc', 'ssh_mean', 'data/ssh/1', '/dev/null'])",
    "an event loop": "asyncio.run(asyncio.sleep(0))",
    "after a closed connection": "pass",
}
OUTWARD = {
    "a temporary file with a fixed name": "open(f'{tmp}/log', 'a').close()",
    "a database there": "sqlite3.connect(f'{tmp}/rows.db').close()",
    "a program that names one": "os.system(f'echo 1 > {tmp}/log')",
    "a program that reaches out": "os.system('true || srun model')",
    "a connection": "client = socket.create_connection(server.getsockname())",
    "a connection that an earlier task opened": "client.send(b'row'); client.close()",
}
TRY = """
import asyncio, json, os, socket, sqlite3, subprocess, sys, tempfile
from tessel.values import origin, untracked
from tessel.worker.effects import Effects

tmp = os.environ["TMPDIR"] = sys.argv[1]
origin.directory, server = f"{tmp}/project", socket.create_server(("127.0.0.1", 0))
effects = Effects(f"{tmp}/worker")
for name, code in json.loads(sys.argv[2]).items():
    effects.begin()
    exec(code)
    if effects.are_outward:
        print(name)
"""


def test_which_effects_count_as_outward(tmp_path):
    (tmp_path / "project").mkdir()
    (tmp_path / "there").touch()
    last = {"an untracked path": "untracked.add('cache')"}
    words = [sys.executable, "-c", TRY, tmp_path.resolve(), json.dumps(OUTWARD | PRIVATE | last)]
    printed = subprocess.run(words, capture_output=True, text=True)
    assert printed.stdout.splitlines() == [*OUTWARD, *last], printed.stderr
