"""What a speculative attempt is given, and what it may not do. `test_gate` has the hazards."""

import os
import select
import socket
import textwrap

import pytest

from tessel.intercept.preload import loaded
from tessel.protocol.ahead import FAR, SPECULATIVE
from tessel.protocol.work import Call
from tessel.worker.private import Private
from tests.support.cases import with_imports
from tests.support.scripts import EMBEDDED, SCRIPT, assert_same, run_with_oracle, write_files

pytestmark = pytest.mark.skipif(
    loaded().tessel_jail_landlock_version() < 3, reason="the kernel has no Landlock"
)


def forced(how):
    return {"TESSEL_AHEAD": "1", "TESSEL_AHEAD_FORCED": how}


@pytest.mark.parametrize(
    "reading", ['Path("nml").read_text()', 'subprocess.check_output(["cat", "nml"], text=True)']
)
def test_an_attempt_stands_if_it_was_given_the_namelist(reading, cluster, tmp_path):
    """The scout writes each namelist after its fork, and so before the script does."""
    source = f"""
        @task
        def begin():
            pass
        @task
        def run():
            print("<ran>", file=sys.stderr)
            return {reading}
        begin()
        for member in range(4):
            Path("nml").write_text(str(member))
            print(run())
    """
    files = {SCRIPT: with_imports(textwrap.dedent(source))}
    expected, actual = run_with_oracle(cluster.runner, tmp_path, files, env=forced("patient"))
    assert_same(expected, actual)
    assert actual.report["ahead: adopted"] > 0
    assert actual.stderr.count("<ran>") == 4, str(actual)


def test_a_call_that_is_never_made_writes_nothing_in_an_installed_folder(tmp_path):
    source = """
        @task
        def act(member):
            Path(os.environ["PYTHONUSERBASE"], "share", str(member)).touch()
        @task
        def score(member):
            time.sleep(0.15)
            return member
        skip = set()
        for member in range(12):
            if member not in skip:
                act(member)
            if score(member) % 3 == 0:
                skip.update([member + 1, member + 2])
    """
    write_files(tmp_path / "work", {SCRIPT: with_imports(textwrap.dedent(source))})
    (folder := tmp_path / "prefix/share").mkdir(parents=True)
    settings = {"PYTHONUSERBASE": str(folder.parent), "TESSEL_SLOTS": "4"}
    outcome = EMBEDDED.run(tmp_path / "work", env=forced("hasty") | settings)
    assert outcome.status == 0, str(outcome)
    assert outcome.report["ahead: attempts"] > 0
    assert sorted(os.listdir(folder)) == ["0", "3", "6", "9"]


OUTLETS = {
    "log": "write = open(NOTES, 'ab', buffering=0).write",
    "socket": """
        line = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        line.connect("\\0" + NOTES[-90:])
        write = line.send
        """,
    "mapping": """
        with open(NOTES, "r+b") as file:
            map_file = ctypes.CDLL(None).mmap
            map_file.restype = ctypes.c_void_p
            start = map_file(None, ctypes.c_size_t(12), 3, 1, file.fileno(), ctypes.c_long(0))
        def write(data):
            ctypes.memmove(start + data[0], data, 1)
        """,
}


@pytest.mark.parametrize("outlet", OUTLETS)
def test_nor_does_it_use_what_a_library_has_opened_on_import(outlet, tmp_path):
    source = """
        import audit, time
        from tessel import task
        @task
        def act(member):
            audit.write(bytes([member]))
            return member
        @task
        def score(member):
            time.sleep(0.15)
            return member
        skip = set()
        for member in range(9):
            if member not in skip:
                act(member)
            if score(member) % 3 == 0:
                skip.update([member + 1, member + 2])
    """
    (notes := tmp_path / "notes").write_bytes(bytes(12))
    library = f"import ctypes, socket\nNOTES = {str(notes)!r}\n" + textwrap.dedent(OUTLETS[outlet])
    write_files(tmp_path, {f"work/{SCRIPT}": source, "site-packages/audit.py": library})
    settings = {"PYTHONPATH": str(tmp_path / "site-packages"), "TESSEL_SLOTS": "4"}
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as mailbox:
        mailbox.bind("\0" + str(notes)[-90:])
        outcome = EMBEDDED.run(tmp_path / "work", env=forced("hasty") | settings)
        written = notes.read_bytes()
        while select.select([mailbox], [], [], 0)[0]:
            written += mailbox.recv(1)
    assert outcome.status == 0, str(outcome)
    assert outcome.report["ahead: attempts"] > 0
    assert set(written) == {0, 3, 6}


def test_a_worker_whose_first_attempts_are_wasted_still_gives_samples_of_some():
    private = Private()
    private.ahead = SPECULATIVE
    sampled = [n for n in range(1, 40) if private.may_be_early(Call(0, FAR + n, 1, b"", []))]
    assert sampled == [1, 2, 4, 8, 16, 32]
