"""Tasks in a real Jupyter kernel, and at IPython's prompt."""

import contextlib
import json
import os
import sys
import textwrap
from dataclasses import dataclass, field

import pytest
from jupyter_client import KernelManager

from tests.support.commands import TIMEOUT_SECONDS, Command, tessel, wait_until

SETUP = """
    import os, pathlib, time
    import numpy as np
    import tessel
    from tessel import Accumulate, ReadWrite, WriteFile, task

    @task
    def square(x):
        return x * x

    @task
    def held(started, release):
        pathlib.Path(tessel.untracked(started)).touch()
        while not os.path.exists(tessel.untracked(release)):
            time.sleep(0.02)
        print("released")
        return 7
"""


@dataclass
class Cell:
    stdout: str = ""
    stderr: str = ""
    result: str = ""
    error: str = ""
    traceback: str = ""
    shown: list = field(default_factory=list)  # Printed words and rich output, in order.


class Notebook:
    def __init__(self, manager, client):
        self.manager, self._client = manager, client

    def start(self, code, silent=False):
        return self._client.execute(textwrap.dedent(code), silent, stop_on_error=False)

    def finish(self, request):
        cell = Cell()
        while True:
            message = self._client.get_iopub_msg(timeout=TIMEOUT_SECONDS)
            content, kind = message["content"], message["msg_type"]
            if message["parent_header"].get("msg_id") != request:
                continue
            if kind == "stream":
                setattr(cell, content["name"], getattr(cell, content["name"]) + content["text"])
                cell.shown += content["text"].split() if content["name"] == "stdout" else []
            elif kind in ("display_data", "update_display_data", "clear_output"):
                cell.shown.append((kind, content.get("data"), content.get("metadata")))
            elif kind == "execute_result":
                cell.result = content["data"]["text/plain"]
            elif kind == "error":
                cell.error, cell.traceback = content["ename"], "\n".join(content["traceback"])
            elif kind == "status" and content["execution_state"] == "idle":
                return cell

    def run(self, code):
        cell = self.finish(self.start(code))
        assert not cell.error, cell.traceback
        return cell


@contextlib.contextmanager
def kernel(folder, log=None, connection="k.json", **variables):
    # A kernel that sees this variable leaves descriptors 1 and 2 alone, unlike a user's.
    env = {name: value for name, value in os.environ.items() if name != "PYTEST_CURRENT_TEST"}
    env |= {"IPYTHONDIR": str(folder / "ipython"), **variables}
    manager = KernelManager(transport="ipc", connection_file=str(folder / connection))
    manager.start_kernel(cwd=str(folder), env=env, stdout=log, stderr=log)
    client = manager.client()
    try:
        client.start_channels()
        client.wait_for_ready(TIMEOUT_SECONDS)
        yield Notebook(manager, client)
    finally:
        client.stop_channels()
        manager.shutdown_kernel(now=True)


@pytest.fixture
def notebook(tmp_path):
    with kernel(tmp_path) as running:
        running.run(SETUP)
        yield running


def test_a_seed_from_before_the_first_call_is_not_ignored(notebook):
    notebook.run("np.random.seed(5)\n@task\ndef draw():\n    return np.random.rand()")
    assert notebook.run("tessel.sync(draw())").result == "0.22199317108973948"


def test_a_tasks_setting_is_foreseen_though_another_cell_has_the_import(notebook):
    notebook.run("import csv")
    notebook.run("@task\ndef add():\n    csv.register_dialect('bars', delimiter='|')\n    return 1")
    assert notebook.run("add()\nprint(csv.get_dialect('bars').delimiter)").stdout == "|\n"


def test_tasks_from_cells_run_on_workers(notebook):
    assert notebook.run("tessel.sync([square(x) for x in range(4)])").result == "[0, 1, 4, 9]"
    assert notebook.run("square(5)").result == "25"
    assert (
        notebook.run("f = square(3)\nprint(type(f), f is None)").stdout == "<class 'int'> False\n"
    )
    notebook.run("""
        class Model:
            def __init__(self):
                self.state = np.zeros(2)

        @task
        def step(model: ReadWrite[Model], pids: Accumulate[set], log: WriteFile):
            model.state += 1
            pids.add(os.getpid())
            pathlib.Path(log).write_text(str(model.state))
            print("step", model.state[0])

        model, pids = Model(), set()
    """)
    printed = notebook.run("""
        for _ in range(2):
            step(model, pids, "log.txt")
            print("next")
    """).stdout
    assert printed == "step 1.0\nnext\nstep 2.0\nnext\n"
    assert notebook.run("model.state").result == "array([2., 2.])"
    assert notebook.run("len(pids) > 0, os.getpid() in pids").result == "(True, False)"
    assert notebook.run("open('log.txt').read()").result == "'[2. 2.]'"


def test_redefinitions_apply_to_later_calls(notebook):
    notebook.run("scale = 1\ndef helper(x): return x + 1")
    notebook.run("@task\ndef f(x): return helper(x) * scale")
    for change in (
        "pass",
        "scale = 10",
        "def helper(x): return x + 2",
        "@task\ndef f(x): return -helper(x) * scale",
    ):
        notebook.run(change)
        notebook.run("square_results = [*globals().get('square_results', []), f(1)]")
    assert notebook.run("tessel.sync(square_results)").result == "[2, 20, 30, -30]"
    again = "%reset -f\nfrom tessel import task\n@task\ndef f(): pass\nf() is None"
    assert notebook.run(again).result == "True"


def test_an_exception_leaves_the_kernel_usable(notebook):
    notebook.run("@task\ndef bad(x):\n    raise ValueError(f'no {x}')")
    cell = notebook.finish(notebook.start("tessel.sync(bad(1))"))
    assert cell.error == "ValueError"
    assert "no 1" in cell.traceback
    assert notebook.run("print(square(2))").stdout == "4\n"
    cell = notebook.finish(notebook.start("later = bad(2)"))
    assert cell.error == "ValueError"
    assert "no 2" in cell.traceback
    assert notebook.run("print(square(3))").stdout == "9\n"


@pytest.mark.parametrize("wait", ["tessel.sync(slow)", "tessel.barrier()", "pass"])
def test_an_interrupt_leaves_the_kernel_usable(notebook, tmp_path, wait):
    started, release = tmp_path / "started", tmp_path / "release"
    request = notebook.start(f"slow = held({str(started)!r}, {str(release)!r})\n{wait}")
    wait_until(started.exists, "the task to start")
    notebook.manager.interrupt_kernel()
    assert notebook.finish(request).error == "KeyboardInterrupt"
    assert notebook.run("1 + 1").result == "2"
    assert notebook.run("print('alive')").stdout == "alive\n"
    assert notebook.run("tessel.sync(square(6))").result == "36"
    assert notebook.finish(notebook.start("slow")).error == "NameError"


def test_interrupts_among_calls_lose_and_repeat_none(notebook, tmp_path):
    notebook.run("""
        @task
        def note(seen: ReadWrite[list], number):
            seen.append(number)
            return number

        seen, results = [], {}
        numbers = iter(range(10**9))
    """)
    for attempt in range(12):
        marker = tmp_path / f"calling{attempt}"
        request = notebook.start(f"""
            for count, number in enumerate(numbers):
                results[number] = note(seen, number)
                if count == 200:
                    open({str(marker)!r}, "w").close()
        """)
        wait_until(marker.exists, "the loop to start")
        notebook.manager.interrupt_kernel()
        cell = notebook.finish(request)
        assert cell.error == "KeyboardInterrupt", cell
    notebook.run("""
        done, cancelled = set(), set()
        for number, result in results.items():
            try:
                assert tessel.sync(result) == number
                done.add(number)
            except tessel.TaskCrashed as error:
                assert "an interrupt cancelled it" in str(error)
                cancelled.add(number)
        assert seen == sorted(set(seen)) and done <= set(seen) and cancelled.isdisjoint(seen)
    """)


def test_a_restarted_kernel_resumes(tmp_path):
    tally = f"""
        @task
        def counted(x):
            with open(tessel.untracked({str(tmp_path / "tally")!r}), "a") as file:
                file.write(".")
            return x + 1
    """
    for _ in range(2):
        with kernel(tmp_path, JPY_SESSION_NAME="study.ipynb") as notebook:
            notebook.run(SETUP)
            notebook.run(tally)
            assert notebook.run("tessel.sync([counted(1), counted(2)])").result == "[2, 3]"
        wait_until(lambda: "stopped" in tessel("jobs"), "the kernel's cluster to end")
    assert (tmp_path / "tally").read_text() == ".."


@pytest.mark.parametrize("last", ["path.write_text(str(state))", "add_six(path)"])
def test_a_restarted_kernel_puts_back_what_it_read_before_its_first_call(tmp_path, last):
    (tmp_path / "restart").write_text("3")
    for _ in range(2):
        with kernel(tmp_path, JPY_SESSION_NAME="study.ipynb") as notebook:
            notebook.run(SETUP)
            notebook.run("""
                @task
                def add_six(path: tessel.ReadWriteFile):
                    path.write_text(str(int(path.read_text()) + 6))
                path = pathlib.Path("restart")
                start = int(path.read_text())
            """)
            assert notebook.run("state = square(start); state").result == "9"
            notebook.run(f"{last}; tessel.barrier()")
        wait_until(lambda: "stopped" in tessel("jobs"), "the kernel's cluster to end")
        assert (tmp_path / "restart").read_text() == "9"


@pytest.mark.parametrize("look", ["edited.read_text(), left.read_text()", "None"])
def test_what_a_kernel_with_no_call_writes_stands(tmp_path, look):
    files = [tmp_path / name for name in ("edited", "left", "other")]
    for file in files:
        file.write_text("3")
    calls = "add_six(edited); add_six(left); tessel.barrier()"
    edits = 'edited.read_text(); edited.write_text("50"); other.write_text(other.read_text() + "!")'
    for cell in calls, edits, calls:
        with kernel(tmp_path, JPY_SESSION_NAME="study.ipynb") as notebook:
            notebook.run(SETUP)
            notebook.run("""
                @task
                def add_six(path: tessel.ReadWriteFile):
                    path.write_text(str(int(path.read_text()) + 6))
                edited, left, other = map(pathlib.Path, ("edited", "left", "other"))
            """)
            notebook.run(f"{look}; {cell}")
            if cell == edits:
                notebook.manager.request_shutdown()
                wait_until(lambda: not notebook.manager.is_alive(), "the kernel to end")
        wait_until(lambda: "stopped" in tessel("jobs"), "the kernel's cluster to end")
    left = "15" if look == "None" else "9"  # What the second kernel never met has returned.
    assert [file.read_text() for file in files] == ["56", left, "3!"]


def test_a_restarted_kernel_makes_an_edit_from_before_the_first_call_once(tmp_path):
    (tmp_path / "albedo").write_text("1")
    edit = "path.write_text(str(int(path.read_text()) + 2))"
    for cell, choice in (edit, ""), (edit, ""), ("pass", "keep"):
        with kernel(tmp_path, JPY_SESSION_NAME="study.ipynb", TESSEL_RESUME=choice) as notebook:
            notebook.run(SETUP)
            notebook.run(f'path = pathlib.Path("albedo"); {cell}')
            assert notebook.run("state = square(int(path.read_text())); state").result == "9"
        wait_until(lambda: "stopped" in tessel("jobs"), "the kernel's cluster to end")


def test_a_kernel_that_does_nothing_leaves_the_last_ones_work(tmp_path):
    (tmp_path / "rows").write_text("")
    add = 'print(square(2), file=open("rows", "a"), flush=True)'
    for cell in add, "pass", add:
        with kernel(tmp_path, JPY_SESSION_NAME="study.ipynb") as notebook:
            notebook.run(SETUP)
            notebook.run(cell)
            if cell != add:
                notebook.manager.request_shutdown()
                wait_until(lambda: not notebook.manager.is_alive(), "the kernel to end")
        wait_until(lambda: "stopped" in tessel("jobs"), "the kernel's cluster to end")
        assert (tmp_path / "rows").read_text() == "4\n"


def test_a_restarted_kernel_lists_its_inputs_as_the_first_did(tmp_path):
    (tmp_path / "inbox").mkdir()
    for name in "ab":
        (tmp_path / "inbox" / name).write_text(name)
    results = []
    for _ in range(2):
        with kernel(tmp_path, JPY_SESSION_NAME="study.ipynb") as notebook:
            notebook.run(SETUP)
            notebook.run('import glob, os; names = sorted(glob.glob("inbox/*"))')
            cell = notebook.run("""
                @task
                def load(path: tessel.ReadFile):
                    return open(path).read()
                texts = [load(name) for name in names]
                for name in names[1:]:
                    os.rename(name, "done")
                tessel.barrier()
                tessel.sync(texts)
            """)
            results.append(cell.result)
        wait_until(lambda: "stopped" in tessel("jobs"), "the kernel's cluster to end")
    assert results == ["['a', 'b']"] * 2


def test_the_cell_that_imports_tessel_sees_values(tmp_path, monkeypatch):
    monkeypatch.setenv("TESSEL_PROGRESS", "off")  # On a busy machine the cell would show some.
    with kernel(tmp_path) as notebook:
        cell = notebook.run("""
            import json, tessel
            @tessel.task
            def same(x):
                return x
            def is_missing(x):
                return same(x) is None
            print(same(None) is None, is_missing(None), json.dumps(same([1])))
            type(same(2))
        """)
    assert (cell.stdout, cell.result, cell.stderr) == ("True True [1]\n", "int", "")


def test_why_names_the_cell_and_shows_its_line(notebook):
    def worst():
        limits = json.loads(tessel("why", "--json"))["insight"]["limits"]
        is_named = limits and limits[0]["site"].startswith("In[")
        return is_named and limits[0]["cause"] == "sync_in_loop" and limits[0]

    notebook.run("square(1)")
    request = notebook.start("while True:\n    tessel.sync(task(lambda: time.sleep(0.05))())")
    limit = wait_until(worst, "a finding")
    notebook.manager.interrupt_kernel()
    assert "tessel/script" not in notebook.finish(request).traceback
    assert limit["site"].endswith("]:2")
    assert limit["source"].startswith("tessel.sync(task(")


def test_ipython_runs_tasks(tmp_path):
    lines = "from tessel import task\nimport os\npid = task(lambda: os.getpid())\n"
    lines += "print('elsewhere', pid() != os.getpid())\n"
    words = [sys.executable, "-m", "IPython", "--simple-prompt", "--no-banner"]
    with Command(words, env={"IPYTHONDIR": str(tmp_path)}, stdin=lines) as ipython:
        assert ipython.wait() == 0, str(ipython)
        assert "elsewhere True" in ipython.stdout, str(ipython)
    assert "No unfinished jobs" in tessel("jobs")


@pytest.mark.parametrize("start", ["np.zeros(1)", "[0.0]", "task(lambda: np.zeros(1))()"])
def test_calls_behind_a_failure_leave_their_arguments_usable(notebook, start):
    notebook.run(f"""
        @task
        def step(state: ReadWrite[object], dt, other: ReadWrite[object] = None):
            state[0] += 1
            state[0] += 1.0 * dt
        state, other = {start}, {start}
        step(state, 100), step(other, 5)
    """)
    loop = "for n in range(400): step(other, 0), step(state, 0 if n != 200 else None), {}"
    cell = notebook.finish(notebook.start(loop.format("step(state, 0, other)")))
    assert cell.error == "TypeError"
    assert notebook.run("step(state, 1); print(state[0], other[0])").stdout == "504.0 207.0\n"


def test_a_task_prints_as_many_columns_as_a_cell(notebook):
    notebook.run("import pandas as pd\ndef show(): print(pd.DataFrame([[1.5] * 18]))")
    assert notebook.run("task(show)();").stdout == notebook.run("show()").stdout
