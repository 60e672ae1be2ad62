"""What a resume does about changes that are not the job's."""

import os
import signal
import sqlite3
import subprocess
import time
from contextlib import closing

import pytest

from tessel.intercept import observer
from tessel.undo import placeholder_for, survivors
from tessel.undo.records import Head, Log
from tests.support.commands import wait_until
from tests.undo.harness import NO_WATCHER

CONVERT = """
Path("tas").write_text(str(int(Path("tas").read_text()) - 273))
os.mkdir("out")
Path("out/1").write_text("one")
"""
REPLACE = """
Path("new").write_text(str(int(Path("tas").read_text()) - 273))
os.replace("new", "tas")
"""
PAUSE = "print(flush=True); input()\n"
ROW = 'with open("rows", "a") as file: print({!r}, file=file)\n'


def append(path, text):
    with open(path, "a") as file:
        file.write(text)


def stop_after(project, *actions):
    """Run the script, do each of these at one of its pauses, and have it killed at its end."""
    with project.start("--stop") as process:
        for action in actions:
            assert process.stdout.readline() == "\n", process.stderr.read()
            action()
            print(file=process.stdin, flush=True)
    assert process.returncode == -signal.SIGKILL
    project.await_watchers()


@pytest.mark.parametrize("script", [CONVERT, REPLACE], ids=["in place", "replaced"])
class TestAnInputThatTheJobConverted:
    @pytest.fixture(autouse=True)
    def written(self, project, script):
        project.write(script, tas="300")

    def test_is_kept_if_you_say_so(self, project):
        project.stop()
        project.write(tas="310")
        assert f"--keep {project / 'tas'}" in project.refusal()
        project.run("--keep-path", "tas")
        assert (project.read("tas"), project.saved()) == ("37", [("tas", "300")])

    def test_is_saved_if_you_undo(self, project):
        project.stop()
        project.write(tas="310")
        assert "is now in" in project.run("--undo").stderr
        assert (project.read("tas"), project.saved()) == ("27", [("tas", "310")])

    def test_may_be_touched_or_restored(self, project):
        project.stop()
        (project / "tas").touch()
        project.stop()
        project.write(tas="300")
        project.run()
        assert project.read("tas") == "27"

    def test_keeps_the_mode_that_you_give_it(self, project):
        project.stop()
        (project / "tas").chmod(0o640)
        project.write('print(open("tas").read(), oct(os.stat("tas").st_mode))')
        assert project.run("--undo").stdout == "300 0o100640\n"

    def test_is_not_brought_back_unasked(self, project):
        project.stop()
        (project / "tas").unlink()
        assert "has removed it" in project.refusal()

    def test_is_known_to_be_changed_while_the_job_ran(self, project, script):
        project.write(script + PAUSE)
        stop_after(project, lambda: project.write(tas="3100"))
        assert "so has someone else" in project.refusal()

    def test_is_known_to_be_changed_between_two_of_the_jobs_changes(self, project, script):
        project.write(script + PAUSE + REPLACE)
        stop_after(project, lambda: project.write(tas="3100"))
        assert "so has someone else" in project.refusal()

    def test_is_known_to_be_changed_though_the_watcher_died(self, project):
        project.stop()
        project.lose_seal()
        beat = project.runs()[-1] / "beat"
        beat.touch()
        os.utime(beat, (time.time() - 60,) * 2)
        Log(str(beat.with_name("log")))[Head.LEASE] -= 60 * 10**9
        project.write(tas="310")
        assert "so has someone else" in project.refusal()

    def test_is_known_to_be_changed_just_after_a_kill_of_all(self, project):
        project.stop("--setup", NO_WATCHER)
        project.write(tas="310")
        assert "so has someone else" in project.refusal()

    def test_goes_back_though_the_watcher_died(self, project):
        project.stop()
        project.lose_seal()
        project.run()
        assert project.read("tas") == "27"


def test_a_file_added_to_the_jobs_folder_comes_back(project):
    project.write(CONVERT, tas="300")
    project.stop()
    (project / "out/plot").write_text("mine")
    assert "out/plot" in project.refusal()
    project.run("--undo")
    assert [project.read(name) for name in ("tas", "out/plot")] == ["27", "mine"]


@pytest.mark.parametrize("look", ['os.path.exists("data/in")', 'bool(os.listdir("data"))'])
@pytest.mark.parametrize("more", ["pass", 'open("rows", "a").write("x")'])
def test_an_input_that_the_job_was_waiting_for_stays(project, look, more):
    project.write(f'if not os.path.exists("data"): os.mkdir("data"); {more}\nprint({look})')
    project.stop()
    project.write(**{"data/in": "3"})
    flags = ["--keep-path", "data/in"] * (more != "pass")  # With the folder, it would be skipped.
    if flags:
        assert f"has added {project / 'data/in'} to a folder" in project.refusal()
    assert project.run(*flags).stdout == "True\n"


@pytest.mark.parametrize("is_lost", [False, True], ids=["killed", "machine lost"])
def test_an_edit_of_the_only_file_in_a_new_folder_is_no_supplied_input(project, is_lost):
    script = 'os.makedirs("out", exist_ok=True); Path("out/a").write_text("ours")\n'
    project.write(script + f"if not run.is_resumed: {PAUSE}" * (not is_lost))
    if is_lost:
        elsewhere = "from tessel.undo import machines; machines.cache_of = lambda folder: 'other'"
        project.stop("--setup", f"{NO_WATCHER}\n{elsewhere}")
        Log(str(project.runs()[-1] / "log"))[Head.LEASE] -= 60 * 10**9
    else:
        stop_after(project, lambda: append(project / "out/a", "during"))
    append(project / "out/a", "after")
    assert f"--keep {project / 'out/a'}." in project.refusal()


@pytest.mark.parametrize("making", ["touch()", "mkdir()", "symlink_to('a')"])
def test_a_name_that_was_made_as_the_run_was_killed_is_its_own(project, making):
    project.write(f"""
        import fcntl
        os.mkdir("out"); Path("out/a").touch()
        if not run.is_resumed:  # The kill comes as the system call returns.
            fcntl.fcntl(folder := os.open("out", os.O_RDONLY), fcntl.F_SETSIG, 9)
            fcntl.fcntl(folder, fcntl.F_NOTIFY, fcntl.DN_CREATE)
        Path("out/b").{making}
    """)
    project.run(status=-9)
    project.run()


def test_a_kept_file_keeps_its_folder_and_nothing_else(project):
    project.write(
        """
        print(sorted(map(str, Path().glob("out/*"))))
        os.makedirs("out", exist_ok=True); Path("out/1").touch()
        """
    )
    project.stop()
    (project / "out/plot").write_text("mine")
    assert project.run("--keep-path", "out/plot").stdout == "['out/plot']\n"


def test_outputs_may_be_removed(project):
    project.write(CONVERT, tas="300")
    project.stop()
    (project / "out/1").unlink()
    assert not project.run().stderr


def test_a_file_that_the_job_only_opened_may_be_edited(project):
    project.write('print(open("notes", "r+").read())', notes="old")
    project.stop()
    project.write(notes="mine")
    assert project.run().stdout == "mine\n"


@pytest.mark.parametrize("start", ["old\n", ""], ids=["old", "new"])
def test_others_rows_stay_and_come_first(project, start):
    project.write(ROW.format("a") + f"if not run.is_resumed: {PAUSE}" + ROW.format("b"))
    if start:
        project.write(rows=start)
    stop_after(project, lambda: append(project / "rows", "during\n"))
    append(project / "rows", "after\n")
    project.run()
    assert project.read("rows") == f"{start}during\nafter\na\nb\n"
    assert not project.saved()


def test_rows_are_found_after_an_edit_above_them(project):
    project.write(ROW.format("job"), rows="head\n")
    project.stop()
    project.write(rows="a longer head\njob\n")
    project.run()
    assert project.read("rows") == "a longer head\njob\n"


def test_edited_rows_are_not_cut_unasked(project):
    project.write(ROW.format("job"), rows="head\n")
    project.stop()
    project.write(rows="head\nmine\n")
    assert "so has someone else" in project.refusal()
    project.run("--undo")
    assert (project.read("rows"), project.saved()) == ("head\njob\n", [("rows", "head\nmine\n")])


def test_two_stopped_jobs_each_take_out_their_own_rows(project):
    project.write(rows="head\n", one=ROW.format("first"), two=ROW.format("the second"))
    for stops in True, False:
        for name in "one", "two":
            (project.stop if stops else project.run)("--title", name, "--script", name)
    assert project.read("rows") == "head\nfirst\nthe second\n"


@pytest.mark.parametrize(("head", "rows"), [("", "job\nother\n"), ("head\n", "head\nother\njob\n")])
def test_a_file_is_not_cut_under_a_running_job(project, head, rows):
    """In a table that the job began, its rows stay first."""
    project.write(ROW.format("job"), rows=head, other=ROW.format("other") + PAUSE)
    project.stop()
    with project.start("--title", "other", "--script", "other") as other:
        other.stdout.readline()
        assert "the job 'other' is writing" in project.refusal()
        other.communicate("\n")
    project.run()
    assert project.read("rows") == rows


def test_a_file_is_not_cut_under_another_program(project):
    project.write(ROW.format("job"), rows="")
    project.stop()
    with open(project / "rows", "a"):
        assert "another program is writing" in project.refusal()


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_resume_ends_the_last_run_and_its_orphans(project, is_paused):
    project.write(
        ROW.format("job")
        + """if not run.is_resumed:
    loop = "(echo >&2; while :; do echo late >> log; sleep 0.01; done) &"
    subprocess.Popen(loop, shell=True, start_new_session=True)
    input()
"""
    )
    with project.start() as first:
        first.stderr.readline()
        if is_paused:
            first.send_signal(signal.SIGSTOP)
        alive = str(project.runs()[0] / "alive")
        assert len(survivors.holders(alive)) > 1
        assert str(first.pid) in project.stop().stderr
        assert first.wait() == -signal.SIGKILL
    assert not survivors.holders(alive)
    assert project.read("rows") == "job\n"
    assert not (project / "log").exists()


def test_a_run_on_another_machine_is_ended_by_its_watcher(project):
    project.write(ROW.format("job") + f"if not run.is_resumed: {PAUSE}")
    elsewhere = (
        "from tessel.undo import machines, survivors\n"
        "machines.host = machines.boot = lambda: 'other'\n"
        "survivors.holders = lambda *args: []"
    )
    with project.start() as first:
        first.stdout.readline()
        project.run("--setup", elsewhere)
        assert first.wait() == -signal.SIGKILL
    assert project.read("rows") == "job\n"


def test_a_run_that_cannot_be_ended_stops_the_next(project):
    project.write(ROW.format("job") + PAUSE + ROW.format("late"))
    elsewhere = (
        "from tessel.undo import survivors\n"
        "survivors.holders, survivors._PATIENCE_SECONDS = lambda *args: [], 0.1"
    )
    with project.start() as first:
        first.stdout.readline()
        while not (watchers := survivors.holders(str(project.runs()[0] / "watch"))):
            time.sleep(0.01)
        os.kill(*watchers, signal.SIGKILL)
        assert "still alive" in project.refusal("--setup", elsewhere)
        assert "Read-only" in first.communicate("\n")[1]
    assert project.read("rows") == "job\n"


def test_another_job_is_told_that_it_has_used_a_half_done_update(project):
    project.write(REPLACE, tas="300")
    project.stop()
    assert "the unfinished job 'job'" in project.run("--title", "other").stderr
    assert "so has someone else" in project.refusal()


def test_an_untracked_path_stays_though_its_folder_is_new(project):
    project.write(
        """
        print(sorted(map(str, Path().glob("out/**/*"))), flush=True)
        os.makedirs("out/cache", exist_ok=True)
        run.exempt(os.path.abspath("out/cache"))
        Path("out/cache/download").touch(); Path("out/result").touch()
        """
    )
    project.stop()
    assert project.run().stdout == "['out/cache', 'out/cache/download']\n"


def test_a_file_added_while_the_job_runs_is_known_too(project):
    project.write(CONVERT + PAUSE, tas="300")
    stop_after(project, lambda: (project / "out/plot").write_text("mine"))
    assert "out/plot" in project.refusal()


BRING = """
staged = Path(run.scratch(os.getcwd()), "staged")
(staged / "inner").mkdir(parents=True)
(staged / "1").write_text("one"); (staged / "inner/2").touch(); (staged / "link").symlink_to("1")
os.rename(staged, "draft"); os.rename("draft", "out")
"""


def test_what_came_with_a_staged_folder_is_the_jobs_own(project):
    project.write(BRING)
    project.stop()
    project.run()
    assert (project.read("out/link"), project.saved()) == ("one", [])


def test_a_file_added_to_a_staged_folder_is_still_known(project):
    project.write(BRING + PAUSE)
    stop_after(project, lambda: (project / "out/plot").write_text("mine"))
    assert f"has added {project / 'out/plot'} to a folder" in project.refusal()


@pytest.mark.parametrize("is_edited", [False, True])
@pytest.mark.parametrize(
    "script",
    [
        'Path("out").write_text("ours"); os.chmod("out", 0o600)',
        'Path("out").write_text("ours"); os.utime("out", (1, 1))',
        'Path("out").write_text("ours"); os.utime(os.open("out", os.O_RDONLY), (1, 1))',
        '(p := Path(os.environ["CONTROL"], "out")).write_text("ours"); p.rename("out")',
    ],
    ids=["mode", "time", "time by descriptor", "from an untracked folder"],
)
def test_a_file_is_still_known_after_it_was_dated_or_moved_in(project, script, is_edited):
    def edit():
        later = (project / "out").stat().st_mtime_ns + 10**9
        project.write(out="mine")
        os.utime(project / "out", ns=(later, later))

    project.write(f"{script}\nif not run.is_resumed: {PAUSE}")
    stop_after(project, edit if is_edited else lambda: None)
    if is_edited:
        assert "out, and so has someone else" in project.refusal()
    else:
        project.run()


@pytest.mark.parametrize("change", ["os.utime(away, (1, 1))", "os.chmod(away, 0o604)"])
def test_an_input_comes_back_whole_from_an_untracked_folder(project, change):
    script = f"""
        status = os.stat("tas")
        print(Path("tas").read_text(), status.st_mode, status.st_mtime_ns, flush=True)
        os.replace("tas", away := Path(os.environ["CONTROL"], "tas"))
        for _ in range(2):
            with open(away, "a") as file:
                file.write("more")
            {change}
    """
    project.write(script, tas="300")
    assert project.stop().stdout == project.run().stdout


AWAY = """
import mmap
(away := Path(os.environ["CONTROL"], "away")).joinpath("deep").mkdir(parents=True, exist_ok=True)
(path := away / {name!r}).write_text("ours"); os.utime(path, (1, 1))
"""
MOVE_FOLDER, MOVE_FILE = 'away.rename("out")', 'os.mkdir("out"); path.rename("out/a")'
OPEN, WRITE = 'file = open(path, "r+b", buffering=0)', 'file.write(b"more")'


@pytest.mark.parametrize("edit", ["none", "in place", "replaced"])
@pytest.mark.parametrize(
    ("name", "script"),
    [
        pytest.param("a", MOVE_FOLDER, id="in a folder"),
        pytest.param("deep/a", MOVE_FOLDER, id="deep in a folder"),
        pytest.param("deep/a", f"{OPEN}; {MOVE_FOLDER}; {WRITE}", id="open in a folder"),
        pytest.param("a", f"{OPEN}; {MOVE_FILE}; file.close()", id="closed later"),
        pytest.param("a", f"{OPEN}; {MOVE_FILE}; {WRITE}", id="written later"),
        pytest.param("a", f"{OPEN.replace('r+', 'a')}; {MOVE_FILE}; {WRITE}", id="appended later"),
        pytest.param("a", f"{OPEN}; view = mmap.mmap(file.fileno(), 0); {MOVE_FILE}", id="mapped"),
    ],
)
def test_an_edit_of_what_was_moved_in_is_known(project, name, script, edit):
    path = project / "out" / name

    def change():
        status, draft = path.stat(), project.top / "draft" if edit == "replaced" else path
        draft.write_text("x" * status.st_size)
        os.utime(draft, ns=(status.st_mtime_ns + 10**9,) * 2)
        draft.replace(path)

    project.write(f"{AWAY.format(name=name)}{script}\nif not run.is_resumed: {PAUSE}")
    stop_after(project, change if edit != "none" else lambda: None)
    if edit == "none":
        project.run()
        assert not project.saved()
    else:
        assert f"--keep {path}." in project.refusal()


@pytest.mark.parametrize("is_added", [False, True])
def test_the_jobs_changes_deep_in_a_moved_in_folder_are_told_from_an_addition(project, is_added):
    changes = f"""
(away / "deep/b").touch(); (cache := away / "deep/__pycache__").mkdir(); (cache / "c").touch()
{MOVE_FOLDER}
subprocess.run("cd out/deep; echo 1 >> a; sed -i s/1/2/ a; rm b; touch c", shell=True, check=True)
Path("out/deep/__pycache__/c").write_text("untracked")
if not run.is_resumed: {PAUSE}"""
    project.write(AWAY.format(name="deep/a") + changes)
    stop_after(project, lambda: is_added and (project / "out/deep/plot").write_text("mine"))
    if is_added:
        assert f"has added {project / 'out/deep/plot'} to a folder" in project.refusal()
    else:
        project.run()
        assert (project.read("out/deep/a"), project.saved()) == ("ours2\n", [])


def test_a_write_through_a_mapping_from_before_the_move_is_asked_about(project):
    """Someone else's would look the same."""
    project.write(
        """
        import mmap
        (path := Path(os.environ["CONTROL"], "out")).write_text("ours"); os.utime(path, (1, 1))
        with open(path, "r+b") as file:
            mapped = mmap.mmap(file.fileno(), 0)
        path.rename("out"); mapped[:] = b"more"
        """
    )
    project.stop()
    assert "out, and so has someone else" in project.refusal()
    project.run("--undo")
    assert project.read("out") == "more"


WRITERS = """
import ctypes, mmap
c = ctypes.CDLL(None); c.fopen.restype = ctypes.c_void_p
def stream(name=b"out"):
    c.fputs(b"ours", opened := ctypes.c_void_p(c.fopen(name, b"a")))
    return opened
def mapping():
    with open("out", "a+b") as file:
        file.truncate(4)
        return mmap.mmap(file.fileno(), 0)
"""
WRITES = {
    "stream": "c.fclose(stream())",
    "open stream": "c.fflush(stream())",
    "print": 'c.dprintf(os.open("out", os.O_WRONLY | os.O_CREAT), b"ours")',
    "array": 'import numpy; numpy.save(open("out", "wb"), numpy.arange(3))',
    "two streams": "first, second = stream(), stream(); c.fclose(first); c.fclose(second)",
    "renamed stream": 's = stream(b"draft"); os.rename("draft", "out"); c.fclose(s)',
    "mapping": 'with mapping() as view: view[:] = b"ours"',
    "moved mapping": "with mapping() as view: view.resize(1 << 20); view[-1] = 1",
    "shell": 'os.system("echo ours > out")',
    "live shell": (
        'p = subprocess.Popen("echo ours > out; echo; read a", shell=True, stdin=-1, stdout=-1);'
        " p.stdout.readline()"
    ),
    "program": 'subprocess.run(["echo", "ours"], stdout=(file := open("out", "w")))',
    "open": 'print("ours", file=(file := open("out", "w")), flush=True)',
    "open to append": 'print("ours", file=(file := open("out", "a")), flush=True)',
    "cut": 'Path("out").write_text("ours"); os.truncate("out", 2)',
}


def mapped_notice(project):
    return (
        f"the stopped run had {project / 'out'} mapped into memory, so all changes in that time"
        " count as that run's\n"
    )


@pytest.mark.parametrize("growth", [None, 0, 3], ids=["no edit", "same size", "longer"])
@pytest.mark.parametrize("way", WRITES)
def test_an_edit_is_known_however_the_job_wrote_the_file(project, way, growth):
    def edit():
        status = (project / "out").stat()
        project.write(out="x" * (status.st_size + growth))
        os.utime(project / "out", ns=(status.st_mtime_ns + 10**9,) * 2)

    project.write(f"{WRITERS}{WRITES[way]}\nif not run.is_resumed: {PAUSE}")
    stop_after(project, edit if growth is not None else lambda: None)
    if growth is None:
        assert project.run().stderr == mapped_notice(project) * ("mapping" in way)
    else:
        assert "out, and so has someone else" in project.refusal()


def test_an_edit_is_known_after_a_program_that_nobody_waits_for(project):
    def edit():
        inspection = project.runs()[-1] / "inspection"
        for _ in range(2):  # The first may have begun before the program ended.
            inspection.unlink(missing_ok=True)
            wait_until(inspection.exists, "an inspection")
        project.write(out="mine, and longer")

    program = """
ends = os.pipe()
if not os.fork():
    (view := mapping())[:] = b"ours"; os._exit(0)
os.close(ends[1]); os.read(ends[0], 1)
"""
    project.write(f"{WRITERS}{program}if not run.is_resumed: {PAUSE}")
    stop_after(project, edit)
    assert "out, and so has someone else" in project.refusal()


@pytest.mark.parametrize("more", ["file.close()", 'file.write(b"2")'])
def test_an_edit_of_an_open_file_stays_known(project, more):
    script = '(file := open("out", "wb", 0)).write(b"1")'
    project.write(f"{script}\nif not run.is_resumed: {PAUSE}{more}")
    stop_after(project, lambda: (project.write(out="x"), os.utime(project / "out", (1, 1))))
    assert "out, and so has someone else" in project.refusal()


def test_threads_and_programs_that_write_one_file_are_no_strangers(project):
    script = """
from concurrent.futures import ThreadPoolExecutor
file = os.open("out", os.O_RDWR | os.O_CREAT); os.write(file, b"ours")
def write(n):
    os.pwrite(file, b"1", 0); c.fclose(stream())
    with mmap.mmap(file, 4) as view: view[1] = 50
    if n % 50 == 0: os.system("printf ours >> out")
list(ThreadPoolExecutor(4).map(write, range(500)))
"""
    project.write(WRITERS + script)
    project.stop()
    assert project.run().stderr == mapped_notice(project)


@pytest.mark.parametrize("end", ["stop()", "view.close()"])
def test_a_new_size_of_a_mapped_file_is_known(project, end):
    project.write(f'{WRITERS}(view := mapping())[:] = b"ours"\nif not run.is_resumed: {PAUSE}{end}')
    stop_after(project, lambda: append(project / "out", "mine"))
    assert "out, and so has someone else" in project.refusal()


PART = """
file = os.open("out", os.O_RDWR | os.O_CREAT); os.ftruncate(file, {})
(view := mmap.mmap(file, 4, offset=1 << 16))[:] = b"ours"
"""


@pytest.mark.parametrize(
    "end", ["stop()", "view.close()", 'os.pwrite(file, b"1", 9)', "whole = mmap.mmap(file, 0)"]
)
@pytest.mark.parametrize("place", [None, 0, (1 << 16) + 4], ids=["no edit", "before", "after"])
def test_an_edit_beside_the_mapped_bytes_is_known(project, place, end):
    def edit():
        with open(project / "out", "r+b") as file:
            os.pwrite(file.fileno(), b"x", place)

    project.write(f"{WRITERS}{PART.format(1 << 18)}if not run.is_resumed: {PAUSE}{end}")
    stop_after(project, lambda: place is None or edit())
    if place is None:
        assert project.run().stderr == mapped_notice(project)
    else:
        assert "out, and so has someone else" in project.refusal()


def test_too_much_beside_the_mapped_bytes_is_asked_about(project):
    project.write(WRITERS + PART.format(65 << 20))
    project.stop()
    assert "out, and so has someone else" in project.refusal()


def test_a_file_whose_writer_died_in_a_write_is_asked_about(project):
    """The kernel sends SIGXFSZ from within the call."""
    command = "exec > out; printf ours; exec dd if=/dev/zero bs=1 seek=1G count=1"
    script = f"""
import resource, signal
limit = lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 29,) * 2)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
assert subprocess.call({command!r}, shell=True, preexec_fn=limit) == -signal.SIGXFSZ
"""
    project.write(f"{script}if not run.is_resumed: {PAUSE}")
    stop_after(project, lambda: project.write(out="mine"))
    assert "out, and so has someone else" in project.refusal()


#: The kernel kills this process from within the next call that makes or changes a file here.
DOOM = """
import ctypes, fcntl, os
libc = ctypes.CDLL(None)
assert libc.inotify_add_watch(events := libc.inotify_init(), b".", 0x102) > 0
fcntl.fcntl(events, fcntl.F_SETOWN, os.getpid()); fcntl.fcntl(events, fcntl.F_SETSIG, 9)
fcntl.fcntl(events, fcntl.F_SETFL, os.O_ASYNC)
"""


@pytest.mark.parametrize("call", ['open("out", "w")', 'os.truncate("out", 1)'])
def test_a_file_whose_writer_died_emptying_it_is_asked_about(project, call):
    script = f"""
import sys
Path("out").write_text("ours")
assert subprocess.call([sys.executable, "-c", {DOOM + call!r}]) == -9
"""
    project.write(script + PAUSE)
    stop_after(project, lambda: project.write(out="mine"))
    assert "out, and so has someone else" in project.refusal()


def test_a_file_is_watched_if_the_program_that_was_to_write_it_never_starts(project):
    script = """
import contextlib
opening = os.POSIX_SPAWN_OPEN, 1, "out", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600
with contextlib.suppress(OSError):
    os.posix_spawn("/dev/null", ["null"], os.environ, file_actions=[opening])
"""
    project.write(script + PAUSE)
    stop_after(project, lambda: project.write(out="mine"))
    assert "out, and so has someone else" in project.refusal()


@pytest.mark.parametrize(
    "call", ['open("out", "w")', *(f'open("out", "{m}b", 0).write(b"1")' for m in ("r+", "a"))]
)
def test_a_run_that_is_killed_in_a_write_resumes_and_names_the_file(project, call):
    project.write(f'Path("out").write_text("ours")\nif not run.is_resumed: exec({DOOM + call!r})')
    project.run(status=-signal.SIGKILL)
    assert f"killed as it wrote {project / 'out'}," in project.run().stderr
    assert project.read("out") == "ours"


def test_an_edit_after_the_check_that_follows_a_cut_write_is_known(project):
    project.write(f'file = open("out", "wb", 0){DOOM}file.write(b"ours")')
    project.run("--setup", NO_WATCHER, status=-signal.SIGKILL)
    folder, paths = str(project.runs()[-1]), [str(project / "out")]
    observer.note_ended_programs(folder)
    assert observer.changed_by_others(folder, paths) == []
    project.write(out="all mine")
    assert observer.changed_by_others(folder, paths) == paths
    assert "out, and so has someone else" in project.refusal()


@pytest.mark.parametrize("end", ["stop()", "view.close()"])
def test_a_resume_names_the_files_that_were_mapped(project, end):
    project.write(f'{WRITERS}(view := mapping())[:] = b"ours"; {end}')
    project.stop()
    assert project.run().stderr == mapped_notice(project)


@pytest.mark.parametrize("is_edited", [False, True])
def test_an_edit_is_known_while_a_static_program_has_the_file_open(project, is_edited):
    source = """#include <fcntl.h>
    #include <sys/mman.h>
    #include <unistd.h>
    int main(void) {
        int file = open("out", O_RDWR | O_CREAT, 0666);
        write(file, "ours", 4);
        char *view = mmap(0, 4, PROT_WRITE, MAP_SHARED, file, 0);
        *view = 'O';
        munmap(view, 4);
        write(file, "more", 4); write(1, "\\n", 1); read(0, &file, 1);
    }"""
    command = ["cc", "-static", "-w", "-xc", "-", "-o", project.top / "program"]
    subprocess.run(command, input=source, text=True, check=True)
    project.write('if not run.is_resumed: subprocess.run("../program", check=True)')
    stop_after(project, lambda: is_edited and project.write(out="mine"))
    if is_edited:
        assert "out, and so has someone else" in project.refusal()
    else:
        project.run()


@pytest.mark.parametrize("more", ["", ROW.format("last")], ids=["at the end", "between rows"])
@pytest.mark.parametrize("place", [None, 0, 5], ids=["no edit", "head", "row"])
def test_added_rows_hide_no_edit_of_the_jobs(project, place, more):
    def edit():
        if place is not None:
            with open(project / "rows", "r+b") as file:
                os.pwrite(file.fileno(), b"edit", place)
        append(project / "rows", "theirs\n")

    script = """
Path("rows").write_text("head\\n")
os.writev(os.open("rows", os.O_WRONLY | os.O_APPEND), [b"ours\\n" * 10] * 2)
"""
    project.write(f"{script}if not run.is_resumed: {PAUSE}{more}")
    stop_after(project, edit)
    if place is None:
        project.run()
    else:
        assert "rows, and so has someone else" in project.refusal()


def test_a_name_that_the_job_made_and_removed_is_free_for_others(project):
    project.write(
        """
        print(os.path.exists("lock"), flush=True)
        if not run.is_resumed: os.mkdir("lock"); os.rmdir("lock")
        """
    )
    project.stop()
    project.write(lock="mine")
    assert project.run().stdout == "True\n"


def test_others_folders_in_a_temporary_folder_of_the_jobs_stay(project):
    (shared := project.top / "tmp").mkdir()
    shared.chmod(0o1777)
    project.write(f"if not run.is_resumed: os.makedirs('{shared}/mpi/ours'); {PAUSE}")
    stop_after(project, lambda: os.makedirs(shared / "mpi/theirs/session"))
    project.run()
    assert [path.name for path in sorted(shared.glob("mpi/**"))] == ["mpi", "theirs", "session"]


@pytest.mark.parametrize("use", ["none", "query", "insert", "query with no seal"])
def test_rows_that_a_reader_has_moved_into_a_database_are_not_added_twice(project, use):
    def query(text):
        with closing(sqlite3.connect(project / "db")) as base:
            return base.execute(text).fetchall()

    query("pragma journal_mode = wal"), query("create table t (n)")
    project.write(
        """
        import sqlite3
        base = sqlite3.connect("db")
        base.execute("insert into t values (1)"); base.commit(); stop()
        """
    )
    project.stop()
    if use == "query with no seal":
        project.lose_seal()
        (project.runs()[-1] / "open/list").unlink()
    if use != "none":
        query("create table mine as select 2" if use == "insert" else "select * from t")
    if use in ("insert", "query with no seal"):
        assert "someone else has opened it" in project.refusal()
    if use != "query with no seal":
        project.run(*["--undo"] * (use == "insert"))
    assert query("select * from t") == [(1,)]


def test_another_jobs_placeholder_is_left_alone_at_the_seal(project):
    script = "from tessel.undo import *\nos.symlink(placeholder_for(run.set_aside(path)), path)\n"
    project.write(f"path = os.path.abspath('a')\n{script}{PAUSE}", a="a")
    theirs = placeholder_for(f"{project.top}/.tessel-undo-0/other/run-0/aside/0")
    stop_after(project, lambda: ((project / "a").unlink(), (project / "a").symlink_to(theirs)))
    assert os.readlink(project / "a") == theirs
    project.run("--discard")
    assert project.saved() == [("a", "a")]
