"""What becomes of an earlier run's files, and the answers other than an undo."""

import socket
import subprocess

import pytest

from tests.undo.harness import REFUSED

MEMBERS = """
os.makedirs("out", exist_ok=True)
for member in {}:
    Path("out/lock").touch()
    Path(f"out/{{member}}").write_text(f"member {{member}}")
    stop() if member == "c" else None
    os.remove("out/lock")
"""
PARTS = 'os.mkdir("set"); Path("set", os.urandom(8).hex()).write_text("rows")\n'
COUNT = 'print(len(list(Path().glob("out/*"))))\n'
STEP = """
done = int(Path("done").read_text()) if os.path.exists("done") else 0
Path("done").write_text(str(done + 1))
if done < 2:
    raise SystemExit(99)
"""


def names(project, folder):
    return sorted(path.name for path in (project / folder).iterdir())


def test_what_is_made_again_is_not_saved(project):
    project.write(MEMBERS.format('"abcd"'))
    project.stop()
    assert not project.run().stderr
    assert (names(project, "out"), project.saved()) == (list("abcd"), [])
    assert project.is_tidy()


@pytest.mark.parametrize("edit", ["", 'os.listdir("set")'])
def test_a_data_set_with_random_names_is_not_doubled(project, edit):
    project.write(PARTS)
    project.stop()
    (old,) = names(project, "set")
    project.write(PARTS + edit)
    assert old in project.run().stderr
    assert len(names(project, "set")) == 1
    assert project.saved() == [(old, "rows")]


@pytest.mark.parametrize("inside", ["", "/data"], ids=["file", "folder"])
@pytest.mark.parametrize(
    ("old", "new", "text"),
    [
        ("3f2a9c1be07d4a55-0.parquet", "b81c04e6d9f3427a-0.parquet", "other"),
        ("tmpk3x_9qaz", "tmp0bwe7mcu", "other"),
        ("part-1799423289.25", "part-1799423291.125", "rows"),
        ("part-40213", "part-40288", "rows and more"),
        ("control", "doubled", "other"),
        ("tas_1990", "tas_1991", "rows"),
        ("tas_19990101", "tas_20001231", "other"),
        ("ssp245_r1i1p1f1_2015", "ssp585_r2i1p1f1_2100", "other"),
    ],
)
def test_a_name_that_the_script_spells_returns_however_it_looks(project, inside, old, new, text):
    script = 'p = Path("set/{}"); p.parent.mkdir(parents=True); p.write_text("{}")'
    project.write(script.format(old + inside, "rows"))
    project.stop()
    project.write(script.format(new + inside, text))
    assert old in project.run().stderr
    assert (names(project, "set"), project.saved()) == (sorted([new, old]), [])


@pytest.mark.parametrize(
    "name",
    [
        'f"set/{uuid.uuid4().hex}-0.parquet"',
        'f"set/{uuid.uuid4()}/data"',
        'f"set/part-{uuid.uuid4().hex[:8]}.nc"',
        'f"set/{secrets.token_hex(6)}"',
        'tempfile.mkstemp(dir="set")[1]',
        'tempfile.mkdtemp(dir="set") + "/data"',
    ],
)
def test_a_drawn_name_does_not_return_to_a_folder_that_was_listed(project, name):
    script = f"""
        import secrets, tempfile, uuid
        os.mkdir("set"); p = Path({name}); p.parent.mkdir(exist_ok=True); p.write_text("rows")
        os.listdir("set")
        """
    project.write(script)
    project.stop()
    project.write(script.replace("rows", "other"))
    project.run()
    assert (len(names(project, "set")), [text for _, text in project.saved()]) == (1, ["rows"])


@pytest.mark.parametrize("clearing", ['import shutil; shutil.rmtree("d")', 'os.rename("d", "e")'])
def test_nothing_returns_to_a_folder_that_the_script_has_cleared(project, clearing):
    (project / "d").mkdir()
    project.write('Path("d/part").touch()')
    project.stop()
    project.write(f'{clearing}; os.mkdir("d")')
    project.run()
    assert (names(project, "d"), project.saved()) == ([], [("part", "")])


def test_they_return_after_an_edit_of_the_script(project):
    project.write(MEMBERS.format('"abcd"'))
    project.stop()
    project.write(MEMBERS.format('"az"'))
    project.run()
    assert names(project, "out") == list("abcz")
    assert project.read("out/b") == "member b"


@pytest.mark.parametrize(
    ("before", "after"),
    [
        ('import shutil; shutil.rmtree("out", ignore_errors=True)', ""),
        ('for each in Path().glob("out/*"): each.unlink()', ""),
        ('os.mkdir("draft"); os.rename("draft", "out")', ""),
        ('run.saw_declared(os.path.abspath("out"), is_update=False)', ""),
        ("", COUNT),
    ],
)
def test_what_the_new_run_could_have_met_is_saved(project, before, after):
    project.write(MEMBERS.format('"abc"'))
    project.stop()
    project.write(before + MEMBERS.format('"az"') + after)
    command = project.run().stderr.partition("whose paths are free: ")[2]
    assert names(project, "out") == [*"az"]
    subprocess.run(command, shell=True, check=True)
    assert names(project, "out") == [*"abcz"]


@pytest.mark.parametrize("again", ['"abc"', '"c"'])
def test_what_the_user_has_removed_does_not_return_from_an_older_run(project, again):
    for members in '"abc"', again:
        project.write(MEMBERS.format(members))
        project.stop()
    subprocess.run(["rm", "-r", project / "out"], check=True)
    project.write(MEMBERS.format('"z"'))
    project.run()
    assert names(project, "out") == ["z"]


@pytest.mark.parametrize(("folder", "log"), [("data", "log"), (".", "../log")])
def test_work_that_an_untracked_download_hides_is_asked_about(project, folder, log):
    project.write(f"""
        Path("{log}").write_text("begun")
        if not (archive := Path(os.environ["CONTROL"], "archive")).exists():
            archive.write_text("packed")
            os.makedirs("{folder}", exist_ok=True); Path("{folder}/a.txt").touch()
        print(len(list(Path("{folder}").glob("*.txt"))))
    """)
    project.stop()
    assert "a.txt" in project.refusal()
    assert project.run("--keep").stdout == "1\n"


@pytest.mark.parametrize(
    "lines",
    [
        'run.is_resumed or Path(os.environ["CONTROL"], "fonts").write_text("cached")\n'
        'Path(f"log{os.getpid()}").write_text("begun")',
        'run.is_resumed or Path("crash").write_text("report")',
    ],
)
def test_a_listing_beside_a_stopped_runs_log_is_no_missed_work(project, lines):
    project.write(lines + "; stop(); os.listdir()")
    project.stop()
    assert "looked for" not in project.run().stderr


def test_a_checkpoint_that_is_not_needed_again_is_no_missed_work(project):
    project.write('os.path.exists("checkpoint"); run.is_resumed or Path("checkpoint").touch()')
    project.stop()
    assert "looked for" not in project.run().stderr


@pytest.mark.parametrize("flag", ["--keep", "--fresh"])
def test_a_rehearsal_that_was_cut_off_is_not_kept(project, flag):
    project.write(add := 'open("rows", "a").write("x")')
    project.stop()
    project.write(f"from tessel.undo import rehearsals; rehearsals.confine(run); {add}; {add}")
    project.stop()
    project.write(add)
    project.run(flag)
    assert project.read("rows") == "xx"


@pytest.mark.parametrize("members", ['open("list").read()', 'sorted(os.listdir("in"))'])
def test_they_return_after_an_edit_of_an_input(project, members):
    project.write(MEMBERS.format(members), list="abc")
    (project / "in").mkdir()
    for name in "abc":
        (project / "in" / name).touch()
    project.stop()
    project.write(list="ab")
    (project / "in/c").unlink()
    project.run()
    assert names(project, "out") == list("abc")


@pytest.mark.parametrize("test", ["os.path.exists", "os.path.lexists", "os.path.isfile"])
@pytest.mark.parametrize("was_there", [True, False])
@pytest.mark.parametrize("switch", ["switch", "../switch"])
def test_a_file_that_was_only_tested_for_is_an_input(project, test, was_there, switch):
    project.write(MEMBERS.format(f'"abc" if {test}("{switch}") == {was_there} else "z"'))
    (project / switch).touch() if was_there else None
    project.stop()
    (project / switch).unlink() if was_there else (project / switch).touch()
    project.run()
    assert names(project, "out") == [*"abcz"]


def test_missed_work_is_asked_about_though_no_edit_shows(project):
    model = 'os.mkdir("out"); Path("out/a").touch()'
    project.write(f"if not run.is_resumed: {model}\n{COUNT}")
    project.stop()
    assert f"looked for {project / 'out/a'}" in project.refusal()
    project.run("--undo")
    assert project.saved() == [("a", "")]


def test_listing_parts_with_random_names_is_no_missed_work(project):
    project.write(PARTS + 'print(len(os.listdir("set")))')
    project.stop()
    done = project.run()
    assert done.stdout == "1\n" and "looked for" not in done.stderr


def test_a_listing_of_the_temporary_folder_is_no_missed_work(project, monkeypatch):
    (folder := project.top / "tmp").mkdir()
    monkeypatch.setenv("TMPDIR", str(folder))
    script = "import tempfile; os.listdir('../tmp'); Path(tempfile.mkdtemp(), 'build').touch()\n"
    project.write(script)
    project.stop()
    project.write(script.replace("mkdtemp()", "mkdtemp(dir='.')"))
    project.run()


def test_updates_that_an_edited_script_never_touches_return(project):
    script = """
        open("rows", "a").write("new"); Path("a").write_text("new")
        os.remove("b"); Path("b").write_text("new")
        """
    project.write(script, rows="old", a="old", b="old")
    project.stop()
    project.write("pass")
    project.run()
    assert [project.read(name) for name in ("rows", "a", "b")] == ["oldnew", "new", "new"]
    assert project.saved() == [("a", "old"), ("b", "old")]


def test_they_outlast_a_run_that_fails_early(project):
    project.write(MEMBERS.format('"abc"'))
    project.stop()
    project.write("1 / 0")
    project.run(status=1)
    project.write("pass")
    project.run()
    assert names(project, "out") == [*"abc", "lock"]


@pytest.mark.parametrize(
    "look", [COUNT, 'print(4 * os.path.exists("out/b"))', 'print(4 * ("out" in os.listdir()))']
)
def test_an_analysis_of_a_stopped_run_is_not_given_an_empty_folder(project, look):
    project.write(MEMBERS.format('"abc"'))
    project.stop()
    project.write(f'{look}\nPath("plot").write_text("x")')
    assert "--keep" in project.refusal()
    assert project.run("--keep").stdout == "4\n"
    assert project.is_tidy()


def test_an_analysis_that_fails_is_told_to_keep(project):
    project.write(MEMBERS.format('"abc"'))
    project.stop()
    project.write('Path("plot").touch(); print(open("out/b").read())')
    assert "FileNotFoundError" in project.refusal()
    assert project.run("--keep").stdout == "member b\n"


def test_a_log_that_gets_no_more_records_is_no_missed_work(project):
    project.write('open("errors", "a").write("oh")')
    project.stop()
    project.write('open("errors", "a")')
    project.run()
    assert project.saved() == [("errors", "oh")]


@pytest.mark.parametrize(
    "script",
    [
        'os.link("a", "b"); open("b", "r+").write(open("a").read() + "+"); stop(); os.remove("b")',
        """os.mkdir("d"); os.path.exists("d/a"); Path("d/a").write_text("0+"); stop()
os.rename("d", "e"); os.rename("e/a", "a")""",
    ],
    ids=["through a link", "in a folder that is renamed"],
)
def test_work_that_is_done_again_under_another_name_is_not_missed(project, script):
    project.write(script, a="0")
    project.stop()
    project.write(script + "  # An edit.")
    project.run()
    assert project.read("a") == "0+"


def test_runs_that_go_in_circles_are_told_so(project):
    project.write(STEP.replace("raise SystemExit", "os._exit"))
    notices = [project.run(status=99).stderr for _ in range(3)]
    assert "--keep" in notices[-1]


def test_a_model_can_be_turned_off_and_on_again(project):
    project.write(MEMBERS.format('"abcd"') + COUNT)
    project.stop()
    project.write(COUNT)
    project.refusal()
    project.write(MEMBERS.format('"abcd"') + COUNT)
    assert project.run().stdout == "4\n"


def test_a_script_that_would_only_repeat_itself_names_the_flag(project):
    project.write(STEP)
    assert "--keep" in project.run(status=99).stderr
    assert "--keep" in project.run(status=REFUSED).stderr
    project.run("--keep", status=99)
    project.run("--keep")
    assert project.read("done") == "3"
    assert project.is_tidy()


def test_kept_files_are_what_a_later_undo_goes_back_to(project):
    project.write('open("rows", "a").write("x")')
    project.stop()
    project.stop("--keep")
    project.run()
    assert project.read("rows") == "xx"


def test_files_that_were_kept_only_to_be_read_still_go_back(project):
    project.write(add := 'open("rows", "a").write("x")')
    project.stop()
    project.write('open("rows").read()')
    project.stop("--keep")
    project.write(add)
    project.run()
    assert project.read("rows") == "x"


@pytest.mark.parametrize("edit", ["", "  # An edit."])
def test_files_that_were_kept_for_a_plot_are_not_updated_twice(project, edit):
    project.write(add := 'open("rows", "a").write("x")', rows="old")
    project.stop()
    project.write('Path("plot").write_text(open("rows").read())')
    project.stop("--keep")
    project.write(add + edit)
    if edit:
        assert "--undo" in project.run(status=REFUSED).stderr
        assert project.read("rows") == "oldx"
    project.run(*["--undo"] * bool(edit))
    assert (project.read("rows"), project.read("plot")) == ("oldx", "oldx")


def test_the_script_that_files_were_kept_for_starts_from_them_again(project):
    project.write('open("rows", "a").write("x")')
    project.stop()
    project.write('open("rows", "a").write("y")')
    project.stop("--keep")
    project.run()
    assert project.read("rows") == "xy"


def test_a_file_that_was_set_aside_follows_its_folder(project):
    (project / "run").mkdir()
    project.write(
        """
        from tessel.undo import paused, placeholder_for
        if not run.is_resumed:
            os.symlink(placeholder_for(run.set_aside(os.path.abspath("run/a"))), "run/a")
            with paused():
                os.rename("run", "renamed")
        """,
        **{"run/a": "old"},
    )
    project.stop()
    assert project.read("renamed/a") == "old"
    project.run()
    assert sorted(project.files()) == ["renamed", "renamed/a", "s.py"]


def test_keep_asks_once_if_the_script_was_ahead_of_its_tasks(project):
    project.write('Path("done").touch(); run.set_pending(True)')
    project.stop()
    assert "marker" in project.refusal("--keep")
    project.run("--keep")


@pytest.mark.parametrize("flag", ["--fresh", "--discard"])
def test_giving_up_leaves_the_files_and_saves_the_originals(project, flag):
    project.write('Path("a").write_text("new"); os.remove("b")', a="old a", b="old b")
    project.stop()
    project.write("pass")
    before = project.files()
    assert "the original of" in project.run(flag).stderr
    assert project.saved() == [("a", "old a"), ("b", "old b")]
    assert project.is_tidy()
    assert project.files().items() >= before.items()


def test_a_killed_run_leaves_no_placeholder(project):
    project.write(
        """
        from tessel.undo import PLACEHOLDER
        print(open("a").read(), os.path.exists("b"), flush=True)
        Path("b").write_text("new")
        for path in map(os.path.abspath, "ab"):
            item = run.set_aside(path)
            os.symlink(item + PLACEHOLDER, path)
        """,
        a="old",
    )
    for _ in range(2):
        assert project.stop().stdout == "old False\n"
        assert (project.read("a"), project.read("b")) == ("old", "new")


def test_a_marked_connection_is_not_repeated_unasked(project):
    with socket.create_server(("127.0.0.1", 0)) as server:
        connect = f"import socket; socket.create_connection({server.getsockname()})"
        project.write(f'if not os.path.exists("sent"):\n    {connect}; Path("sent").touch()')
        project.stop()
        assert "connected to 127.0.0.1" in project.refusal()
        assert "may be repeated" in project.run("--undo").stderr


@pytest.mark.parametrize("has_written", [False, True])
def test_a_writer_that_cannot_be_seen_is_never_silent(project, has_written):
    (launcher := project.control / "srun").write_text("#!/bin/sh\n")
    launcher.chmod(0o755)
    (project / "data").mkdir()
    project.write(f"subprocess.run([{str(launcher)!r}]); Path('done').touch()")
    project.stop()
    if has_written:
        (project / "data/state").write_text("from afar")
        assert "data/state" in project.refusal()
    assert "started srun" in project.run(*["--undo"] * has_written).stderr
