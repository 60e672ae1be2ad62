"""A finished cell's files are on disk, and no later kernel takes them away."""

import pytest

from tessel.script.start.notebook_names import own_path
from tests.insight.test_notebooks import SETUP, kernel
from tests.support.commands import Command, tessel, wait_until

NAMED = {"JPY_SESSION_NAME": "study.ipynb"}
TASKS = """
    @task
    def write(out: WriteFile, text):
        pathlib.Path(out).write_text(text)

    @task
    def read(source: tessel.ReadFile):
        return pathlib.Path(source).read_text()
"""
ROW = "with open('table', 'a') as file: file.write('{} ')"


def shut_down(notebook):
    notebook.manager.request_shutdown()
    wait_until(lambda: not notebook.manager.is_alive(), "the kernel to end")


def await_cluster_end():
    wait_until(lambda: "running" not in tessel("jobs"), "the kernel's cluster to end")


def test_a_cell_leaves_its_files_to_the_user(tmp_path):
    with kernel(tmp_path) as notebook:
        notebook.run(SETUP + TASKS)
        notebook.run("for n in range(300): write(f'out{n}', 'made')")
        assert len(list(tmp_path.glob("out*"))) == 300
        (tmp_path / "out0").unlink()
        (tmp_path / "out1").write_text("edited")
        cell = notebook.run("print(os.path.exists('out0'), read('out1'))")
    assert cell.stdout == "False edited\n"


def test_a_task_does_not_list_outputs_that_were_deleted_between_cells(tmp_path):
    (tmp_path / "out").mkdir()
    with kernel(tmp_path) as notebook:
        notebook.run(SETUP + TASKS)
        notebook.run("@task\ndef names(folder: tessel.ReadDir): return sorted(os.listdir(folder))")
        notebook.run("for n in range(4): write(f'out/{n}', 'old')")
        for number in range(4):
            (tmp_path / f"out/{number}").unlink()
        cell = notebook.run("write('out/1', 'new')\nprint(names('out'))")
    assert cell.stdout == "['1']\n"


def test_a_file_that_cannot_be_published_holds_up_no_other(tmp_path):
    with kernel(tmp_path) as notebook:
        notebook.run(SETUP + TASKS)
        request = notebook.start("""
            held('started', 'go'), write('a', '1'), write('b', '2')
            pathlib.Path(tessel.untracked('called')).touch()
        """)
        wait_until((tmp_path / "called").exists, "the calls")
        (tmp_path / "a").write_text("a person's")
        (tmp_path / "go").touch()
        assert notebook.finish(request).error == "RuntimeError"
        notebook.run("write('c', '3');")
        assert [(tmp_path / name).read_text() for name in "abc"] == ["a person's", "2", "3"]


def test_a_mended_cell_does_not_keep_the_job_from_finishing(tmp_path):
    with kernel(tmp_path, **NAMED) as notebook:
        notebook.run(SETUP)
        wrong = "@task\ndef step(state): state.append(1)\nstep([]);"
        assert notebook.finish(notebook.start(wrong)).error == "TaskMisuse"
        notebook.run(ROW.format("Monday"))
        shut_down(notebook)
    assert "No unfinished jobs" in tessel("jobs")


@pytest.mark.parametrize("call", ["square(2)", "pass"])
def test_a_kernel_that_is_killed_as_it_shuts_down_keeps_its_files(tmp_path, call):
    with kernel(tmp_path, **NAMED) as notebook:
        notebook.run(SETUP)
        notebook.run(f"{call}\n{ROW.format('Monday')}")
        notebook.run("""
            import atexit
            atexit.register(time.sleep, 1000)
            atexit.register(pathlib.Path(tessel.untracked("ending")).touch)
        """)
        notebook.manager.request_shutdown()
        wait_until((tmp_path / "ending").exists, "the shutdown")
    await_cluster_end()
    with kernel(tmp_path, **NAMED) as notebook:
        notebook.run(SETUP)
        notebook.run(f"square(2)\n{ROW.format('Tuesday')}")
        shut_down(notebook)
    assert (tmp_path / "table").read_text() == "Monday Tuesday "


@pytest.mark.parametrize("cell", ["write('figure', 'x');", "open('figure', 'w').close()"])
def test_what_the_next_kernel_does_not_make_again_returns(tmp_path, cell):
    with open(tmp_path / "server.log", "w") as log:
        with kernel(tmp_path, log, **NAMED) as notebook:
            notebook.run(SETUP + TASKS)
            notebook.run("write('result', '1'); os.system('echo compiled')")
            wait_until(lambda: "compiled" in (tmp_path / "server.log").read_text(), "the echo")
        await_cluster_end()
        with kernel(tmp_path, log, **NAMED) as notebook:
            notice = notebook.run(SETUP + TASKS).stderr
            assert "result" in notice and "TESSEL_RESUME" in notice
            notebook.run(cell)
            shut_down(notebook)
    assert (tmp_path / "result").read_text() == "1"
    assert (tmp_path / "figure").exists()


def test_a_file_returns_if_the_same_cells_do_other_work(tmp_path):
    (work := tmp_path / "work").mkdir()
    for name in "wet", "dry":
        (tmp_path / "config").write_text(name)
        with kernel(work, **NAMED) as notebook:
            notebook.run("name = open('../config').read()")
            notebook.run(SETUP)
            notebook.run("open(f'{name}.out', 'w').close()")
            if name == "dry":
                shut_down(notebook)
    assert {path.name for path in work.glob("*.out")} == {"wet.out", "dry.out"}


@pytest.mark.parametrize(
    ("name", "is_edited", "count"),
    [("uuid.uuid4().hex", False, 1), ("time.time_ns()", False, 1), ("uuid.uuid4()", True, 2)],
)
def test_a_part_that_the_same_cells_make_again_does_not_return(name, is_edited, count, tmp_path):
    for go in range(2):
        with kernel(tmp_path, **NAMED) as notebook:
            notebook.run(SETUP)
            notebook.run(f"import time, uuid; factor = {go * is_edited}")
            notebook.run(f"open(f'part-{{{name}}}.out', 'w').close()")
            if go:
                shut_down(notebook)
    assert len(list(tmp_path.glob("*.out"))) == count


def test_a_kernel_whose_first_call_was_refused_does_not_finish_the_job(tmp_path):
    (tmp_path / "table").write_text("head ")
    with kernel(tmp_path, **NAMED) as notebook:
        notebook.run(SETUP)
        notebook.run(ROW.format("row"))
    with kernel(tmp_path, **NAMED) as notebook:
        notebook.run(SETUP)
        refusal = notebook.finish(notebook.start("open('log', 'w').close(); square(2)"))
        assert refusal.error
        shut_down(notebook)
    await_cluster_end()
    with kernel(tmp_path, **NAMED) as notebook:
        notebook.run(SETUP)
        notebook.run(f"{ROW.format('row')}\nsquare(2)")
        shut_down(notebook)
    assert (tmp_path / "table").read_text() == "head row "


def test_a_renamed_notebook_takes_its_job_along(tmp_path):
    untitled, renamed = tmp_path / "Untitled.ipynb", tmp_path / "ocean.ipynb"
    for file, row in (untitled, "ocean"), (untitled, "ice"), (renamed, "ocean"):
        file.touch()
        with kernel(tmp_path, JPY_SESSION_NAME=str(file)) as notebook:
            notebook.run(SETUP)
            notebook.run(f"with open({row!r}, 'a') as file: print(square(2), file=file)")
        await_cluster_end()
        if not renamed.exists():
            untitled.rename(renamed)
        assert (tmp_path / "ocean").read_text() == "4\n"


def test_a_notebook_renamed_before_its_import_has_a_job_of_its_own(tmp_path):
    for row in "ocean", "ice":
        (tmp_path / f"{row}.ipynb").touch()
        name = str(tmp_path / "Untitled.ipynb")
        with kernel(tmp_path, connection=f"{row[0]}.json", JPY_SESSION_NAME=name) as notebook:
            notebook.run(SETUP)
            notebook.run(f"with open({row!r}, 'a') as file: print(square(2), file=file)")
        await_cluster_end()
        assert (tmp_path / "ocean").read_text() == "4\n"


def test_a_notebook_may_change_its_folder_before_its_first_call(tmp_path):
    (tmp_path / "notebooks").mkdir(), (tmp_path / "runs").mkdir()
    with kernel(tmp_path / "notebooks", **NAMED) as notebook:
        notebook.run(SETUP)
        notebook.run("%cd ../runs\ntask(lambda: pathlib.Path('output').touch())();")
    assert (tmp_path / "runs/output").exists()


def test_keep_leaves_the_last_kernels_files(tmp_path):
    steps = ("write('a', '1')", ""), ("os.path.exists('a'); write('b', '2')", ""), ("pass", "keep")
    for cell, choice in steps:
        with kernel(tmp_path, **NAMED, TESSEL_RESUME=choice) as notebook:
            notebook.run(SETUP + TASKS)
            notebook.run(cell)
        await_cluster_end()
    assert (tmp_path / "b").read_text() == "2"


def test_an_interrupted_cells_task_holds_up_no_later_cells_files(tmp_path):
    with kernel(tmp_path) as notebook:
        notebook.run(SETUP + TASKS)
        request = notebook.start("held('started', 'go');")
        wait_until((tmp_path / "started").exists, "the task to start")
        notebook.manager.interrupt_kernel()
        assert notebook.finish(request).error == "KeyboardInterrupt"
        notebook.run("write('later', '1');")
        assert (tmp_path / "later").read_text() == "1"


def test_a_shutdown_does_not_commit_lines_that_ran_ahead(tmp_path):
    with kernel(tmp_path, **NAMED) as notebook:
        notebook.run(SETUP)
        notebook.start("held('started', 'go'); pathlib.Path('done').touch()")
        wait_until((tmp_path / "done").exists, "the marker")
        notebook.manager.shutdown_kernel(restart=True)
        notebook.manager.start_kernel()
    await_cluster_end()
    with kernel(tmp_path, **NAMED) as notebook:
        notebook.run(SETUP)
        assert not (tmp_path / "done").exists()


@pytest.mark.parametrize(
    ("opening", "line_ahead"),
    [
        ("pass", "pass"),
        ("pass", "log.write('done')"),
        ("pass", "write('done', ''); open('done').close()"),
        ("done = np.memmap('done', 'i1', 'w+', shape=2); done[0] = 1", "done[1] = 1"),
    ],
)
def test_a_later_cell_is_not_ahead_of_an_interrupted_one(opening, line_ahead, tmp_path):
    with open(tmp_path / "server.log", "w") as log, kernel(tmp_path, log, **NAMED) as notebook:
        notebook.run(SETUP + TASKS)
        notebook.run(f"log = open('log', 'a'); write('result', 'made'); {opening}")
        cell = f"held('started', 'go'); {line_ahead}; raise KeyboardInterrupt"
        notebook.finish(notebook.start(cell))
        notebook.run("pathlib.Path('figure').touch(); log.write('drawn'); write('later', '1');")
        notebook.manager.shutdown_kernel(restart=True)
        notebook.manager.start_kernel()
    await_cluster_end()
    with kernel(tmp_path, **NAMED) as notebook:
        notebook.run(SETUP)
        for name in "result", "log", "figure", "later":
            assert (tmp_path / name).exists() == (line_ahead == "pass")


@pytest.mark.parametrize("has_silent_request", [False, True])
def test_an_interrupted_cells_files_are_left_to_the_user_as_its_tasks_end(
    has_silent_request, tmp_path
):
    with kernel(tmp_path) as notebook:
        notebook.run(SETUP + TASKS)
        request = notebook.start("""
            import threading
            from tessel.script import engine
            sign = pathlib.Path(tessel.untracked('published'))
            def tell():
                while engine.current._files._table.entries:
                    time.sleep(0.01)
                sign.touch()
            write('out', 'made'), held('started', 'go'), write('out', 'made again')
            threading.Thread(target=tell, daemon=True).start()
            raise KeyboardInterrupt
        """)
        notebook.finish(request)
        if has_silent_request:
            notebook.finish(notebook.start("1", silent=True))
        (tmp_path / "go").touch()
        wait_until((tmp_path / "published").exists, "the file")
        (tmp_path / "out").unlink()
        assert notebook.run("print(os.path.exists('out'))").stdout == "False\n"


def test_an_ipython_that_a_notebook_starts_is_another_job(tmp_path):
    with kernel(tmp_path, **NAMED) as notebook:
        notebook.run(SETUP + TASKS)
        cell = notebook.run("""
            import subprocess, sys
            write('out', 'made')
            text = "import tessel; print(tessel.task(abs)(-1))"
            subprocess.run([sys.executable, "-m", "IPython", "-c", text], check=True)
            print(read('out'))
        """)
    assert cell.stdout.endswith("made\n")


def test_a_kernel_has_no_name_that_it_has_only_inherited(monkeypatch):
    with Command(["sleep", "inf"], env=NAMED) as outer:
        monkeypatch.setenv("JPY_PARENT_PID", str(outer.pid))
        monkeypatch.setenv("JPY_SESSION_NAME", "study.ipynb")
        wait_until(lambda: own_path() is None, "the outer kernel's start")
        monkeypatch.setenv("JPY_SESSION_NAME", "own.ipynb")
        assert own_path() == "own.ipynb"


def test_a_cell_that_is_run_again_waits_for_an_undeclared_file_again(tmp_path):
    """The first time, its wait is needless."""
    with kernel(tmp_path) as notebook:
        notebook.run(SETUP)
        notebook.run("""
            @task
            def save(text):
                time.sleep(0.5)
                if text:
                    pathlib.Path("saved").write_text(text)
            pathlib.Path("saved").write_text("old");
        """)
        for text in "", "new":
            notebook.run(f"text = {text!r}")
            cell = notebook.run("save(text); print(open('saved').read())")
    assert cell.stdout == "new\n"
