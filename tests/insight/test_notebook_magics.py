"""Code that IPython compiles for itself, or ran before `import tessel`, sees no futures."""

import os

from tests.insight.test_notebooks import kernel

COUNT = "len([each for each in results if each is not None])"
HELPER = f"def count(results):\n    return {COUNT}"
TASK = "import tessel\n@tessel.task\ndef run(n): return n % 2 or None"
RESULTS = "results = [run(n) for n in range(4)]\n"


def test_functions_from_before_the_import(tmp_path):
    (tmp_path / "helpers.py").write_text(HELPER)
    with kernel(tmp_path) as notebook:
        notebook.run(f"import helpers\n{HELPER}")
        notebook.run(TASK)
        for name in "count", "helpers.count", "tessel.task(count)":
            assert notebook.run(f"{RESULTS}{name}(results)").result == "2"


def test_magics(tmp_path):
    (tmp_path / "report.py").write_text(f"{HELPER}\nprint({COUNT})")
    lines = "%run -i report.py", "print(count(results))", f"%prun -q print({COUNT})"
    with kernel(tmp_path) as notebook:
        notebook.run(TASK)
        for line in *lines, f"!echo {{{COUNT}}}":
            assert notebook.run(RESULTS + line).stdout.strip() == "2", line
        assert notebook.run("one = run(0)\n!echo {one is None}").stdout.strip() == "True"
        notebook.run("def first():\n    return run(0)")
        for line in "%prun -q print(first() is None)", "!echo {first() is None}":
            assert notebook.run(line).stdout.strip() == "True", line


def test_autoreload(tmp_path):
    (module := tmp_path / "helpers.py").write_text(HELPER)
    with kernel(tmp_path) as notebook:
        notebook.run(f"%load_ext autoreload\n%autoreload 2\n{TASK}")
        notebook.run("import helpers")
        assert notebook.run(f"{RESULTS}helpers.count(results)").result == "2"
        module.write_text(HELPER + " + 10")
        os.utime(module, (later := module.stat().st_mtime + 5, later))
        assert notebook.run(f"{RESULTS}helpers.count(results)").result == "12"


def test_a_failed_result_is_synced_only_for_code_that_reads_it(tmp_path):
    (tmp_path / "other.py").write_text("results = 3\nprint(results)")
    with kernel(tmp_path) as notebook:
        notebook.run(TASK)
        assert notebook.finish(notebook.start("results = [run(None)]")).error == "TypeError"
        notebook.run("import dataclasses\n@dataclasses.dataclass\nclass Study:\n    results: int")
        assert notebook.run("!echo results/{1 + 1}").stdout.strip() == "results/2"
        assert notebook.run("%run other.py\n%run -i other.py").stdout == "3\n3\n"
