"""A scout's jail: what is done there works, and shows nowhere else.

Every deed is aimed at files, sockets and processes that its own script has made. The scripts run as
an account with no privilege. If the tests run as root, so do the deeds.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

from tessel.intercept.preload import loaded
from tests.accounts.conftest import open_folder, public_python  # noqa: F401 (a fixture)
from tests.support.commands import TIMEOUT_SECONDS, wait_until

NOBODY = 65534
pytestmark = pytest.mark.skipif(
    loaded().tessel_jail_landlock_version() < 3, reason="the kernel has no Landlock"
)

IMPORTS = """
import ctypes, fcntl, mmap, os, posix, resource, shutil, signal, socket, sqlite3, subprocess, sys
import tempfile, time
from pathlib import Path
from jailed import *
from tessel.intercept.preload import loaded
def shell(command):
    return subprocess.run(command, shell=True, check=True, stdout=-1, text=True).stdout
"""
STATIC = r"""
#include <stdio.h>
#include <sys/stat.h>
#include <utime.h>
int main(void) {
    FILE *file = fopen("old.txt", "a");
    utime("folder", NULL), chmod("folder", 0700);
    return !file || fputs("x", file) < 0 || fclose(file);
}
"""


class Account:
    def __init__(self, top, user, python):
        self.top, self._user, self._python = top, user, python

    def start(self, *sources):
        Path(self.top, "script.py").write_text("".join(map(textwrap.dedent, (IMPORTS, *sources))))
        ids = {"user": self._user, "group": self._user, "extra_groups": []} if self._user else {}
        return subprocess.Popen(
            [self._python, "../script.py"],
            cwd=self.top / "work",
            env=os.environ | {"TMPDIR": str(self.top / "tmp"), "HOME": str(self.top / "work")},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            **ids,
        )

    def run(self, *sources):
        with self.start(*sources, "jail.close()\nprint('end')") as script:
            try:
                output = script.communicate(timeout=TIMEOUT_SECONDS)[0]
            finally:
                script.kill()
        assert output == "end\n", output
        assert not self.leftovers()

    def leftovers(self):
        return os.listdir(self.top / "tmp")


@pytest.fixture
def account(request):
    user, python = 0, sys.executable
    if not os.geteuid() and not getattr(request, "param", None):
        user, python = NOBODY, request.getfixturevalue("public_python")
    with open_folder() as top:
        shutil.copy(Path(__file__).with_name("jailed.py"), top)
        for folder in top, top / "work", top / "tmp":
            folder.mkdir(exist_ok=True)
            if user:
                os.chown(folder, user, user)
        yield Account(top, user, python)


SCENE = """
    os.mkdir("folder"), os.mkfifo("pipe")
    Path("old.txt").write_text("old"), Path("folder/a").write_text("a")
    Path("large").write_bytes(bytes(2**21)), shutil.copy("/bin/sleep", "sleep")
    sqlite3.connect("old.db").execute("CREATE TABLE t (a)").connection.close()
    log, source = open("log", "wb", buffering=0), open("old.txt", "rb", buffering=0)
    folder, unnamed = os.open("folder", os.O_RDONLY), tempfile.TemporaryFile(buffering=0)
    log.write(b"1"), source.read(1), unnamed.write(b"u")
    with open("old.txt", "r+b") as file:
        mapped, anonymous = mmap.mmap(file.fileno(), 0), mmap.mmap(-1, 8)
    pipe = os.open("pipe", os.O_RDWR | os.O_NONBLOCK)
    os.write(pipe, b"p")
    server = socket.socket(socket.AF_UNIX)
    mailbox = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    server.bind("server"), server.listen(), server.setblocking(False)
    mailbox.bind("mailbox"), mailbox.setblocking(False)
    port = socket.create_server(("127.0.0.1", 0))
    port.setblocking(False)
    near, far = socket.socketpair()
    far.setblocking(False)
    libc, name = ctypes.CDLL(None, use_errno=True), f"/tessel-test-{os.urandom(8).hex()}"
    libc.shmat.restype = ctypes.c_void_p
    segment = libc.shmget(0, 8, 0o600)
    attached = (ctypes.c_char * 8).from_address(libc.shmat(segment, None, 0))
    libc.shmctl(segment, 0, None)  # It goes with this process.
    sleeper = subprocess.Popen(["sleep", "1000"])

    def checked(result):
        if result in (-1, 2**64 - 1):
            raise OSError(ctypes.get_errno(), "refused")
        return result

    def has_news(receive):
        try:
            return bool(receive())
        except BlockingIOError:
            return False

    def state():
        files = {
            path: (*path.lstat()[:7], path.lstat().st_mtime_ns, path.lstat().st_ctime_ns,
                   os.listxattr(path), path.is_file() and path.read_bytes())
            for path in [Path(), *Path().rglob("*")]
        }
        ways = server.accept, port.accept, lambda: mailbox.recv(9), lambda: far.recv(9)
        unread = fcntl.ioctl(pipe, 0x541B, bytes(4))
        offsets = log.tell(), source.tell(), unnamed.tell(), os.pread(unnamed.fileno(), 9, 0)
        memory = mapped[:], anonymous[:], attached.raw, os.path.exists("/dev/shm" + name)
        status = Path(f"/proc/{sleeper.pid}/status").read_text()
        process = [row for row in status.splitlines() if "Pnd" in row], sleeper.poll()
        process += os.getpriority(0, sleeper.pid), resource.prlimit(sleeper.pid, 0)
        return files, list(map(has_news, ways)), unread, offsets, memory, process
"""
JUDGE = """
    try:
        before = state()
        try:
            outcome = scouted(deed)
        except OSError as error:
            outcome = "refused"
            assert expected == outcome, error.__notes__[0]
        assert state() == before
        assert outcome == expected, outcome
    finally:
        sleeper.kill()
"""
_, *_PARTS = re.split(r"\n=== (\S+)\n", Path(__file__).with_name("deeds.txt").read_text())
DEEDS = dict(zip(_PARTS[::2], _PARTS[1::2], strict=True))


@pytest.mark.parametrize("account", ["", "own"], indirect=True, ids=["unprivileged", "own"])
@pytest.mark.parametrize("name", DEEDS)
def test_a_deed_leaves_no_trace(account, name):
    text, expected = DEEDS[name].strip().split(" -> ")
    if name == "static-program":
        words = ["cc", "-static", "-xc", "-o", account.top / "static", "-"]
        if subprocess.run(words, input=STATIC, text=True).returncode:
            pytest.skip("there is no static libc")
    *lines, last = text.splitlines()
    deed = "".join(f"    {line}\n" for line in [*lines, f"return {last}"])
    known = f"expected, real_pid, address = {expected}, os.getpid(), port.getsockname()\n"
    account.run(SCENE, f"{known}def deed():\n{deed}", JUDGE)


def test_a_scout_holds_nothing_that_the_script_would_wait_for(account):
    account.run("""
        Path("a").touch(), Path("b").touch(), shutil.copy("/bin/sleep", "sleep")
        sqlite3.connect("rows.db").execute("CREATE TABLE t (a)").connection.close()
        fcntl.flock(held := open("a"), fcntl.LOCK_EX)
        reader, locked = subprocess.Popen(["cat"], stdin=subprocess.PIPE), Latch()
        def lock_all():
            fcntl.flock(file := open("b"), fcntl.LOCK_EX), fcntl.lockf(file, fcntl.LOCK_SH)
            database = sqlite3.connect("file:rows.db?mode=ro", uri=True)
            database.execute("BEGIN"), database.execute("SELECT * FROM t").fetchall()
            program = subprocess.Popen(["./sleep", "1000"])
            locked.send()
            program.wait()
        start(lock_all), locked.receive()
        held.close()
        for name in "ab":
            fcntl.flock(file := open(name, "w"), fcntl.LOCK_EX | fcntl.LOCK_NB)
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        with sqlite3.connect("rows.db", timeout=0) as database:
            database.execute("INSERT INTO t VALUES (1)")
        open("sleep", "wb").close()
        reader.stdin.close(), reader.wait()
        try:
            print(os.wait())
        except ChildProcessError:
            pass
    """)


def test_a_child_has_its_parents_files_as_they_were_at_the_fork(account):
    account.run("""
        Path("gone").touch()
        changed = Latch()
        def child(log, status):
            changed.receive()
            assert os.stat("same")[:] == status[:]
            assert os.stat("same").st_ctime_ns == status.st_ctime_ns
            log.write(b"c"), shell("echo c >> added; touch new")
            return shell("cat log added replaced removed; ls . ..")
        def parent():
            os.remove("gone"), os.mkdir("run"), os.chdir("run")
            for name in "added", "replaced", "removed", "same":
                Path(name).write_text(name[2])
            (log := open("log", "wb", buffering=0)).write(b"l")
            result = start(child, log, os.stat("same"))[1]
            log.write(b"P"), shell("echo P >> added; echo P > replaced; rm removed; touch later")
            changed.send()
            return result().split(), shell("cat log added replaced; ls").split()
        childs, parents = scouted(parent)
        assert childs == "lcdc pm.: added log new removed replaced same ..: run".split(), childs
        assert parents == "lPdP P added later log replaced same".split(), parents
        assert os.listdir() == ["gone"]
    """)


def test_scouts_fork_from_each_other_to_any_depth(account):
    account.run("""
        def descend(depth):
            shell(f"echo {depth} >> path") if depth % 20 == 0 else Path(str(depth)).touch()
            if depth < 60:
                return scouted(descend, depth + 1)
            return len(os.listdir()), shell("cat path")
        assert scouted(descend, 0) == (58, "0\\n20\\n40\\n60\\n")
    """)


def test_a_scout_passes_for_the_script_and_runs_none_of_its_handlers(account):
    account.run("""
        import random
        calls = []
        for when in "before", "after_in_parent", "after_in_child":
            os.register_at_fork(**{when: lambda: calls.append(1)})
        found = scouted(lambda: (os.getpid(), random.random(), calls))
        assert found == (os.getpid(), random.random(), [])
        assert not calls
    """)


def test_rolling_back_forgets_only_what_came_after_the_mark(account):
    account.run("""
        Path("old").write_text("disk")
        def work():
            Path("kept").write_text("1")
            mark = jail.mark()
            Path("kept").write_text("2"), os.remove("old")
            shell("mkdir -p run/deep; touch run/deep/a")
            jail.roll_back(mark)
            os.mkdir("run")
            return scouted(shell, "cat kept old; ls . run").split()
        assert scouted(work) == ["2disk.:", "kept", "old", "run", "run:"]
    """)


def test_gifts_are_the_latest_files_and_are_sent_once(account):
    account.run("""
        from tessel.values import origin
        from tessel.values.uses import Uses
        origin.directory, blobs = os.getcwd(), {}
        Path("old").touch()
        def put(buffers):
            blobs[number := min(blobs, default=0) - 1] = Uses.load(b"".join(buffers))[0]
            return number
        def given():
            if (numbers := jail.gifts(put, blobs.pop)) is None:
                return None
            assert set(numbers) == set(blobs)
            return {
                write.name.decode():
                    write.deed.name if write.deed else bytes(uses.content(at).item("")[1])
                for uses in blobs.values() for at, write in enumerate(uses.writes)
            }
        def work():
            assert given() is None
            os.mkdir("run"), os.remove("old")
            (file := open("run/nml", "wb", buffering=0)).write(b"1")
            assert given() == {"run": "MAKE_FOLDER", "old": "REMOVE", "run/nml": b"1"}
            assert given() is None
            file.write(b"2")
            assert given()["run/nml"] == b"12"
            for number in range(200):
                Path(str(number)).write_text("x")
            Path("run/nml").write_text("3")
            assert {"199", "run", "run/nml"} < set(latest := given()) and "0" not in latest
        scouted(work)
    """)


BUSY = """
    ready = Latch()
    def busy(depth):
        Path("file").touch()
        program = subprocess.Popen(["sleep", "1000"], start_new_session=True)
        if depth:
            start(busy, depth - 1)
        ready.send(os.getpgrp()), ready.send(program.pid)
        program.wait()
    def family():
        child = start(busy, 1)[0]
        return child, {ready.receive() for _ in range(4)}
"""


def test_a_killed_scouts_programs_and_files_go_and_its_children_stay(account):
    account.run(
        BUSY,
        """
        (first, pids), (second, others) = family(), family()
        os.kill(first.pid, signal.SIGKILL)
        wait_until(lambda: len(trees()) == 3 and sum(map(is_alive, pids)) == 2)
        first.kill_family()
        wait_until(lambda: len(trees()) == 2 and not any(map(is_alive, pids)))
        assert all(map(is_alive, others))
        second.kill()
        wait_until(lambda: len(trees()) == 1 and sum(map(is_alive, others)) == 2)
        assert second.wait(0)
        """,
    )


def test_nothing_outlasts_a_killed_script(account):
    with account.start(BUSY, "print(*family()[1], flush=True); time.sleep(1000)") as script:
        pids = script.stdout.readline().split()
        script.send_signal(signal.SIGKILL)
    assert len(pids) == 4

    def is_running(pid):
        return bool(subprocess.run(["cat", f"/proc/{pid}/cmdline"], capture_output=True).stdout)

    wait_until(lambda: not (account.leftovers() or any(map(is_running, pids))), "the clearing up")


def test_a_scouts_programs_are_not_the_scripts(account):
    account.run(
        BUSY,
        """
        from tessel.paths.programs import Programs
        (programs := Programs()).saw_start()
        family()
        assert not programs.are_running() and not programs.find()
        def look():
            start(time.sleep, 1000), programs.saw_start()
            before = programs.are_running()
            subprocess.Popen(["sleep", "1000"]), programs.saw_start()
            wait_until(programs.are_running)
            return before
        assert scouted(look) is False
        """,
    )


def test_an_older_landlock_refuses_every_signal(account):
    account.run("""
        jail._landlock_version = 3
        sleeper = subprocess.Popen(["sleep", "1000"])
        try:
            scouted(os.kill, sleeper.pid, signal.SIGTERM)
        except PermissionError:
            sleeper.kill()
        assert sleeper.wait() == -signal.SIGKILL
        assert scouted(shell, "echo x > a; mkdir b; mv a b; cat b/a") == "x\\n"
    """)


@pytest.mark.parametrize(
    ("obstacle", "reason"),
    [
        ("signal.signal(signal.SIGCHLD, print)", "handles SIGCHLD"),
        ("memory = mmap.mmap(-1, 2**29)", "could not be jailed"),
    ],
)
def test_without_a_jail_there_is_no_scout(account, obstacle, reason):
    account.run(f"""
        from tessel.script.ahead.jail import CannotJail
        {obstacle}
        try:
            scouted(Path("trace").touch)
        except CannotJail as error:
            reason = str(error)
        assert {reason!r} in reason and not os.listdir()
    """)


def test_a_scout_sets_no_time_of_access(account):
    account.run("""
        names = "folder", "read", "streamed", "copied"
        os.mkdir("folder")
        for name in names:
            Path(name).is_dir() or Path(name).write_text("data")
            os.utime(name, (1, 2))
        def read():
            os.listdir("folder"), Path("read").read_text(), open("copied", "a").close()
            return shell("sed -n p streamed")
        assert scouted(read) == "data"
        assert [os.stat(name).st_atime for name in names] == [1] * 4
    """)
