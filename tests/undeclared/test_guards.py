"""A lock that was not known as one, or was taken too late, has excluded nobody."""

import socket

import pytest

from tests.support.commands import TIMEOUT_SECONDS
from tests.support.scripts import SCRIPT, write_files

SOURCE = """
import fcntl, os, time
from pathlib import Path
from tessel import sync, task, untracked

shared = Path(untracked("shared"))

@task
def add(member):
    (shared / f"began{member}").touch()
    while len(list(shared.glob("began*"))) < 2:
        time.sleep(0.01)
    LOCK
    (shared / "tally").write_text((shared / "tally").read_text() + "+")
    UNLOCK

sync([add(member) for member in range(2)])
print((shared / "tally").read_text())
"""
LOCKS = {
    "folder": ('os.mkdir("busy")', 'os.rmdir("busy")'),
    "flock": ('fcntl.flock(held := open("busy", "w"), fcntl.LOCK_EX)', "held.close()"),
}


@pytest.mark.parametrize("lock", LOCKS)
def test_the_run_stops_and_so_does_its_resume(lock, cluster, tmp_path):
    source = SOURCE.replace("UNLOCK", LOCKS[lock][1]).replace("  LOCK", "  " + LOCKS[lock][0])
    write_files(tmp_path, {SCRIPT: source, "shared/tally": ""})
    for _ in range(2):
        outcome = cluster.runner.run(tmp_path)
        assert (outcome.status, outcome.stdout) == (1, ""), str(outcome)
        assert "Its lock busy is private" in outcome.stderr, str(outcome)


def test_calls_that_each_connect_under_a_lock_of_their_own_run_at_once(cluster, tmp_path):
    source = """
        import fcntl, socket, sys
        from tessel import sync, task

        @task
        def download(member):
            with open(f"{member}.lock", "w") as held:
                fcntl.flock(held, fcntl.LOCK_EX)
                with socket.create_connection(("127.0.0.1", int(sys.argv[1]))) as line:
                    return line.recv(1)

        print(sync([download(member) for member in range(2)]))
    """
    write_files(tmp_path, {SCRIPT: source})
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(TIMEOUT_SECONDS)
        with cluster.runner.start(tmp_path, args=[str(server.getsockname()[1])]) as running:
            for line, _ in [server.accept(), server.accept()]:  # Neither is answered alone.
                with line:
                    line.sendall(b"+")
            outcome = running.finish()
    assert outcome.stdout == "[b'+', b'+']\n", str(outcome)
