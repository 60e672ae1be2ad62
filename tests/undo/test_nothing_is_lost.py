"""Tessel destroys a user's bytes only where the script itself does."""

import sqlite3
from contextlib import closing

import pytest

from tests.undo.harness import KILLED

#: A task fails after the script has run on, and after a stranger's change.
AHEAD = """
run.mark(2)
os.mkdir("out"); Path("out/own").touch(); Path("settings").write_text("job")
with open("table", "a") as table:
    table.write("job")
print(flush=True); input()
run.undo_to(2)
"""


def test_what_is_dropped_is_saved_unless_it_is_present(project):
    for folder in "draft", "out":
        (project / folder).mkdir()
    contents = {"draft/same": "same", "out/same": "same", "draft/only": "only"}
    project.write('run.drop(os.path.abspath("draft"), os.path.abspath("out"))', **contents)
    assert "out/only is now in" in project.run().stderr
    assert project.saved() == [("only", "only")]
    assert not (project / "draft").exists()


@pytest.mark.parametrize(("path", "mode"), [("out/note", "w"), ("settings", "w"), ("table", "a")])
@pytest.mark.parametrize("is_flushed", [True, False])
def test_going_back_to_a_call_spares_what_is_anothers(project, path, mode, is_flushed):
    project.write(AHEAD, settings="old")
    with project.start() as running:
        running.stdout.readline()
        with open(project / path, mode) as file:
            print("by hand", file=file, flush=is_flushed)
            _, errors = running.communicate("\n")
    assert f"{path}, which stays" in errors
    assert "by hand" in project.read(path)
    assert not (project / "out/own").exists()


@pytest.mark.parametrize("ending", ["finish", "discard"])
def test_work_that_was_written_in_place_is_saved_whole(project, ending):
    script = "os.pwrite(os.open('data', os.O_WRONLY), b'{}', {})"
    project.write(script.format(1, 0), data="0" * 300_000)
    project.stop()
    project.write(script.format(2, 200_000))
    if ending == "discard":
        project.stop()
    project.run(*["--discard"] * (ending == "discard"))
    assert ("data", "1".ljust(300_000, "0")) in project.saved()


def test_work_that_is_written_in_place_again_is_not_saved(project):
    write = "os.pwrite(os.open('data', os.O_WRONLY), b'1', {})"
    project.write(f"{write.format(0)}; stop(); {write.format(1)}", data="0" * 300_000)
    project.stop()
    assert not project.run().stderr


@pytest.mark.parametrize("flags", [[], ["--undo"]])
def test_a_file_that_another_has_open_is_not_taken_away(project, flags):
    project.write("with open('table', 'a') as table: print('job', file=table)")
    project.stop()
    with open(project / "table", "a") as table:
        assert "is writing to it" in project.refusal(*flags)
        table.write("theirs\n")
    project.run()
    assert project.read("table") == "job\ntheirs\n"


def test_anothers_empty_folder_is_not_taken_away(project):
    project.write("os.makedirs('out/a'); Path('out/a/result').touch()")
    project.stop()
    (project / "out/b").mkdir()
    assert "has added" in project.refusal()


@pytest.mark.parametrize("opening", ["open('table', 'w')", "open('table', 'a')"])
def test_others_rows_follow_those_of_a_table_that_the_job_began(project, opening):
    project.write(f"""
        with {opening} as table:
            table.tell() or print("header", file=table)
        with open("table", "a") as table:
            print("job", file=table)
    """)
    project.stop()
    with open(project / "table", "a") as table:
        table.write("theirs\n")
    project.run()
    assert project.read("table") == "header\njob\ntheirs\n"


@pytest.mark.parametrize("folder", [".", "new"])
def test_a_kept_database_has_its_committed_rows(project, folder):
    project.write(f"""
        import sqlite3
        os.makedirs("{folder}", exist_ok=True)
        database = sqlite3.connect("{folder}/r.db")
        if not run.is_resumed:
            database.executescript("pragma journal_mode=wal; create table r as select 1")
        stop()
        database.close()
    """)
    project.stop()
    project.run("--keep-path", f"{folder}/r.db")
    with closing(sqlite3.connect(project / f"{folder}/r.db")) as database:
        assert database.execute("select * from r").fetchall() == [(1,)]


@pytest.mark.parametrize("change", ["os.rename(p, 'here')", "os.remove(p)", "open(p, 'w')"])
def test_a_rehearsal_ends_before_it_changes_an_untracked_file(project, change):
    (download := project.control / "download").write_text("only")
    project.write(f"""
        from tessel.undo import rehearsals
        rehearsals.confine(run)
        p = "{download}"; {change}
    """)
    project.run(status=KILLED)
    assert download.read_text() == "only"


def test_a_file_that_was_set_aside_follows_the_jobs_own_folder(project):
    script = """
        from tessel.undo import paused, placeholder_for
        os.symlink(placeholder_for(run.set_aside(os.path.abspath("a"))), "a")
        with paused():
            os.rename("../work", "../renamed")
        raise KeyError
    """
    project.write(script, a="old")
    project.run(status=1)
    assert (project.top / "renamed/a").read_text() == "old"


def test_a_file_that_is_still_set_aside_does_not_go_with_the_store(project):
    project.write("run.set_aside(os.path.abspath('a'))", a="old")
    assert "is now in" in project.run().stderr
    assert project.saved() == [("a", "old")]


@pytest.mark.parametrize("between", ["", 'open("notes", "a").write(" ahead")'])
def test_what_the_script_overwrote_in_a_file_that_is_spared_is_saved(project, between):
    project.write(f"""
        from tessel.undo import paused
        Path("notes").write_text("before")
        run.mark(2)
        open("notes", "a").write(" ahead")
        with paused():
            open("notes", "a").write(" theirs")
        {between}
        Path("notes").write_text("ahead")
        run.undo_to(2)
    """)
    project.stop()
    assert project.saved() == [("notes", "before"), ("notes", "before ahead theirs")]


def test_a_hard_link_that_comes_back_makes_no_strangers_file_of_its_other_name(project):
    project.write("""
        Path("table").write_text("first"); os.link("table", "link")
        run.mark(2)
        Path("table").write_text("ahead"); os.remove("link")
        run.undo_to(2)
        print(Path("link").read_text(), os.path.samefile("table", "link"), flush=True)
    """)
    assert project.stop().stdout == project.run().stdout == "first True\n"


def test_going_back_is_no_removal_of_an_earlier_runs_file(project):
    project.write('Path("result").write_text("first")')
    project.stop()
    project.write('run.mark(2); Path("result").touch(); run.undo_to(2)')
    project.stop()
    project.run("--discard")
    assert project.saved() == [("result", "first")]


def test_anothers_file_stays_in_a_folder_that_was_renamed_after_the_call(project):
    (project / "draft").mkdir()
    project.write("""
        from tessel.undo import paused
        run.mark(2)
        os.rename("draft", "set"); Path("set/part").touch()
        with paused():
            Path("set/part").write_text("theirs")
        run.undo_to(2)
    """)
    project.stop()
    assert project.read("set/part") == "theirs"


def test_a_looping_link_in_a_folders_place_is_no_error(project):
    (project / "d").mkdir()
    project.write('os.remove("d/a"); os.rmdir("d"); os.symlink("d", "d")', **{"d/a": "old"})
    project.run()
