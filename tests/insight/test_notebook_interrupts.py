"""A cell that is interrupted, or in which a call fails, goes back to that call."""

import re
import shlex
import subprocess

import pytest

from tests.insight.test_notebook_files import NAMED, await_cluster_end, shut_down
from tests.insight.test_notebooks import SETUP, kernel
from tests.support.commands import wait_until

TASKS = """
    def stop(how):
        if how == "raise":
            raise ValueError("blew up")
        if how:
            held("started", "never")

    @task
    def step(state: ReadWrite[object], how=""):
        stop(how)
        state[0] += 1

    @task
    def advance(count, how=""):
        stop(how)
        return count + 1

    @task
    def add(total: Accumulate[np.ndarray], amount):
        total += amount

    @task
    def copy(source: tessel.ReadFile, out: WriteFile, how=""):
        stop(how)
        pathlib.Path(out).write_text(pathlib.Path(source).read_text())

    def await_calls(): tessel.script.engine.current._link.wait()  # It syncs nothing.
    def all_called(): pathlib.Path(tessel.untracked("called")).touch()
"""
BOTH = pytest.mark.parametrize("how", ["hang", "raise"])


@pytest.fixture
def notebook(tmp_path):
    with kernel(tmp_path, TESSEL_SLOTS="2", **NAMED) as running:
        running.run(SETUP + TASKS)
        running.folder = tmp_path
        yield running


def cut_short(notebook, cell, how="hang"):
    """Run a cell in which the call that gets `how` fails, or hangs until an interrupt."""
    notebook.run(f"how = {how!r}")
    request = notebook.start(cell)
    if how == "hang":
        for name in "started", "called":
            wait_until((notebook.folder / name).exists, name)
        notebook.manager.interrupt_kernel()
    result = notebook.finish(request)
    assert result.error == ("KeyboardInterrupt" if how == "hang" else "ValueError"), result
    for name in "started", "called":
        (notebook.folder / name).unlink(missing_ok=True)
    return result


@pytest.mark.parametrize(
    "loop",
    [
        "results = [advance(m, how) for m in range(3000)]; all_called()",
        "advance(0, how), all_called(), os.makedirs('a/b'), os.path.exists('c')",
        "all_called()\nfor m in range(3000): print(advance(m, how))",
    ],
)
def test_the_next_cell_has_every_slot(notebook, loop):
    assert "has cancelled" in cut_short(notebook, loop).stderr
    cell = notebook.run("""
        @task
        def meet(number):
            pathlib.Path(tessel.untracked(f"here{number}")).touch()
            while not os.path.exists(tessel.untracked(f"here{1 - number}")):
                time.sleep(0.02)
            print(number)
        meet(0), meet(1);
    """)
    assert cell.stdout == "0\n1\n"


@BOTH
def test_written_objects_are_as_at_the_call(notebook, how):
    notebook.run("""
        class Model(list): pass
        made = task(lambda: np.full(1, 50))()
        grid = np.zeros((3, 1), int)
        states = [np.full(1, 10), [20], {0: 30}, Model([40]), made, grid[0], grid[1], [advance(59)]]
        early = [0]
    """)
    cell = """
        step(early), step(early), await_calls()
        step(early, how)
        late = [advance(69, how.replace('raise', ''))]
        for state in *states, late, early:
            step(state, how.replace("raise", "")), step(state)
        all_called()
    """
    result = cut_short(notebook, cell, how)
    shown = notebook.run("print(*(each[0] for each in (early, *states)))").stdout
    if how == "raise" and "keep what later calls have written" in result.stderr:
        # A task's result is freed once later steps are done, and the script never had it.
        assert re.fullmatch("2 10 20 30 40 5[02] 0 0 6[02]\n", shown)
    else:
        assert shown == "2 10 20 30 40 50 0 0 60\n"
    assert notebook.run("step(states[0]); step(grid[0]); print(states[0], grid[0])").stdout == (
        "[11] [1]\n"
    )


@BOTH
@pytest.mark.parametrize("size", [1, 2**21])
def test_a_sum_has_the_updates_before_the_call(notebook, how, size):
    notebook.run(f"total = np.zeros({size})")
    cell = """
        amounts = [advance(m) for m in range(40)]
        for amount in amounts[:-1]:
            add(total, amount)
        await_calls()
        add(total, advance(0, how))
        for amount in amounts:
            add(total, amount)
        all_called()
    """
    cut_short(notebook, cell, how)
    assert notebook.run("add(total, 1); print(total[0], total[-1])").stdout == "781.0 781.0\n"


@pytest.mark.parametrize(
    ("start", "loop", "look"),
    [
        ("a = [5, 6]", "for m in range(2): a[m] = advance(a[m], how)", "a"),
        ("a = [advance(4), advance(5)]", "a = [advance(each, how) for each in a]", "a"),
        ("a = {'x': 5, (1, 2): 6}", "for k in a: a[k] = advance(a[k], how)", "[*a.values()]"),
        ("a, b = 5, 6", "a = advance(a, how); b = advance(b, how)", "[a, b]"),
        (
            "class Model: pass\na = Model(); a.x = 5\n"
            "def go(model): model.x = advance(model.x, how)",
            "go(a)",
            "[a.x, 6]",
        ),
        ("a = [5, 6]\ndef go(xs): return [advance(x, how) for x in xs]", "a = go(a)", "a"),
    ],
)
def test_what_a_cancelled_result_has_replaced_is_back(notebook, start, loop, look):
    notebook.run(start)
    cut_short(notebook, f"for year in range(3):\n    {loop}\nall_called()")
    assert notebook.run(f"print({look})").stdout == "[5, 6]\n"


@BOTH
def test_later_changes_of_files_go_back(notebook, how, tmp_path):
    notebook.run("""
        for name in "raw", "other", "old":
            pathlib.Path(name).write_text(name)
        table = open("table", "w")
    """)
    cell = """
        copy("raw", "shared"), table.write("before\\n")
        await_calls()
        copy("raw", "out", how)
        os.remove("raw"), table.write("after\\n"), table.flush(), table.write("more")
        pathlib.Path("done").write_text("done")
        tessel.sync([copy("other", "old"), copy("other", "shared")]) if how == "raise" else 0
        copy("out", "shared"), copy("out", "shared")
        all_called()
    """
    result = cut_short(notebook, cell, how)
    notebook.run("table.write('next'); table.close(); copy('shared', 'again');")
    names = {"raw": "raw", "old": "old", "shared": "raw", "again": "raw", "table": "before\nnext"}
    assert {name: (tmp_path / name).read_text() for name in names} == names
    assert not (tmp_path / "done").exists() and not (tmp_path / "out").exists()
    subprocess.run(shlex.split(re.search("cp -RT .*", result.stderr)[0]), cwd=tmp_path, check=True)
    assert (tmp_path / "others/done").read_text() == "done"
    assert how == "hang" or (tmp_path / "others/old").read_text() == "other"


def test_an_interrupt_just_after_the_last_line_is_not_lost(notebook):
    request = notebook.start("""
        import functools, signal
        interrupt = functools.partial(signal.raise_signal, signal.SIGINT)
        get_ipython().events.register("post_execute", interrupt)
        result = advance(0, "hang")
    """)
    cell = notebook.finish(request)
    assert cell.error == "KeyboardInterrupt" and "has cancelled" in cell.stderr


def test_an_interrupt_as_the_job_starts_leaves_it_usable(notebook):
    request = notebook.start("""
        import signal
        from tessel.script.start import naming
        def start_embedded(*arguments, start=naming.start_embedded):
            embedded = start(*arguments)
            signal.raise_signal(signal.SIGINT)
            return embedded
        naming.start_embedded = start_embedded
        result = advance(0, "hang")
    """)
    assert notebook.finish(request).error == "KeyboardInterrupt"
    assert notebook.run("print(square(3))").stdout == "9\n"


def test_a_handler_of_the_interrupt_keeps_its_work(notebook, tmp_path):
    cell = """
        try:
            advance(0, how), pathlib.Path("ahead").touch(), all_called(), time.sleep(1000)
        except KeyboardInterrupt:
            pathlib.Path("saved").touch()
            raise
    """
    cut_short(notebook, cell)
    assert (tmp_path / "saved").exists() and not (tmp_path / "ahead").exists()


def test_calls_run_on_if_cancelling_could_lose_a_value(notebook, tmp_path):
    notebook.run("grid = np.zeros((2, 1))")
    cell = cut_short(notebook, "step(grid, how), step(grid[0]), step(grid[:1]), all_called();")
    assert "calls run on" in cell.stderr
    (tmp_path / "never").touch()
    assert notebook.run("grid[0].tolist()").result == "[3.0]"


def test_a_restart_after_an_interrupt_keeps_the_finished_cells_files(notebook, tmp_path):
    notebook.run("pathlib.Path('result').write_text(str(advance(1)))")
    cut_short(notebook, "advance(0, how), pathlib.Path('done').touch(), all_called();")
    shut_down(notebook)
    await_cluster_end()
    with kernel(tmp_path, connection="next.json", **NAMED) as later:
        later.run(SETUP)
        assert (tmp_path / "result").read_text() == "2"
        assert not (tmp_path / "done").exists()


@BOTH
def test_the_kernel_leaves_a_working_directory_that_has_gone_back(notebook, how, tmp_path):
    notebook.run(f"""
        called = pathlib.Path(tessel.untracked({str(tmp_path / "called")!r}))
        @task
        def slow(how):
            while not called.exists():
                time.sleep(0.02)
            stop(how)
    """)
    cell = "slow(how), os.makedirs('runs/1'), os.chdir('runs/1'), called.touch();"
    assert "working directory is now" in cut_short(notebook, cell, how).stderr
    notebook.run("pathlib.Path('raw').write_text('raw'), copy('raw', 'out');")
    assert (tmp_path / "out").read_text() == "raw" and not (tmp_path / "runs").exists()


def test_the_repeat_of_an_interrupt_that_was_put_off_spares_the_next_cell(notebook):
    """The repeat's thread is held up until a call has raised the interrupt."""
    notebook.run("""
        import signal, sys, threading
        square(1)
        may_repeat, repeaters = threading.Event(), []
        def hold_up(*_):
            sys.setprofile(None)
            repeaters.append(threading.current_thread()), may_repeat.wait()
        def press(frame, event, _):
            if event == "return" and frame.f_code.co_name == "_send":
                sys.setprofile(None), threading.setprofile(hold_up)
                signal.getsignal(signal.SIGINT)(signal.SIGINT, frame)
                threading.setprofile(None)
    """)
    cell = notebook.finish(notebook.start("sys.setprofile(press)\nwhile True: bool(square(2))"))
    assert cell.error == "KeyboardInterrupt"
    assert notebook.run("may_repeat.set(), repeaters[0].join(), print(square(3));").stdout == "9\n"
