"""A file that a library reads once in each process counts for every call that it serves."""

import subprocess
import sys

import pytest

from tests.support.cases import with_imports
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle, write_files

LIBRARIES = {
    "import": """
        VALUE = open("settings").read()
        def value(): return VALUE
    """,
    "global": """
        found = None
        def value():
            global found
            found = found or open("settings").read()
            return found
    """,
    "cache": """
        import functools
        @functools.cache
        def value(): return open("settings").read()
    """,
    "object": """
        class Settings:
            def __init__(self): self.table = {}
            def value(self):
                if not self.table:
                    self.table["value"] = open("settings").read()
                return self.table["value"]
        settings = Settings()
        value = settings.value
    """,
    "closure": """
        def loader():
            found = None
            def load(path="settings"):
                nonlocal found
                found = found or open(path).read()
                import colorsys
                return found
            return load
        value = loader()
    """,
    "compiled": """
        import ctypes
        def value(): return chr(ctypes.CDLL(__file__ + ".so").get(b"settings", 1))
    """,
}
READERS = {
    "python": 'def value(): return open("settings").read()',
    "c": LIBRARIES["compiled"].replace("1", "0"),
}
BUILD = """
CODE = b'''#include <stdio.h>
int get(char *p, int keeps) { static int v; return v = v && keeps ? v : getc(fopen(p, "r")); }'''
if not os.path.exists(library := "site-packages/climate.py.so"):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=CODE, check=True)
"""
MEMBER = """
sys.path.append(os.path.abspath("site-packages"))
@task
def member(m):
    import climate
    return climate.value()
"""
ENSEMBLE = "print(set(sync([member(m) for m in range(40)])))\n"


def files_of(library, source):
    text = (LIBRARIES | READERS)[library]
    return {
        SCRIPT: with_imports(BUILD * ("ctypes" in text) + source),
        "site-packages/climate.py": text,
        "settings": "1",
    }


@pytest.mark.parametrize("library", LIBRARIES)
def test_an_earlier_task_writes_it(library, cluster, tmp_path):
    tune = '@task\ndef tune():\n    time.sleep(0.5), Path("settings").write_text("2")\ntune()\n'
    files = files_of(library, MEMBER + tune + ENSEMBLE)
    assert_same(*run_with_oracle(cluster.runner, tmp_path, files))


AT_THE_TOP = MEMBER.replace("    import climate\n", "").replace("@task", "import climate\n@task")


@pytest.mark.parametrize(
    ("library", "member"),
    [("import", MEMBER), ("global", AT_THE_TOP), ("closure", MEMBER), ("compiled", MEMBER)],
    ids=["in-the-task", "later", "closure", "compiled"],
)
def test_it_changes_between_runs(library, member, cluster, tmp_path):
    write_files(tmp_path, files_of(library, member + ENSEMBLE))
    for value, is_changed in ("1", True), ("2", True), ("2", False):
        write_files(tmp_path, {"settings": value})
        outcome = cluster.runner.run(tmp_path, options=["--reuse"])
        assert outcome.stdout == f"{ {value} }\n", outcome
        assert is_changed or outcome.report["executed"] == 0


@pytest.mark.parametrize("top", ["", "import matplotlib"])
def test_a_matplotlibrc_changes_between_runs(top, cluster, tmp_path):
    member = (
        "@task\ndef member(m):\n    import matplotlib\n    return matplotlib.rcParams['font.size']"
    )
    write_files(tmp_path, {SCRIPT: with_imports(f"{top}\n{member}\n{ENSEMBLE}")})
    for size in 10.0, 11.0, 12.0:
        assert cluster.runner.run(tmp_path, options=["--reuse"]).stdout == f"{ {size} }\n"
        write_files(tmp_path, {"matplotlibrc": f"font.size: {size + 1}"})


@pytest.mark.parametrize("library", ["global", "closure", "compiled"])
def test_a_change_that_the_library_would_miss_is_refused(library, cluster, tmp_path):
    source = MEMBER + ENSEMBLE + 'Path("settings").write_text("2")\n' + ENSEMBLE
    write_files(tmp_path, files_of(library, source))
    # A run that has written to installed software cannot start again.
    subprocess.run(
        [sys.executable, "-c", f"import os, subprocess{BUILD}"], cwd=tmp_path, check=True
    )
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "{'1'}\n" * 2), str(outcome)
    assert "reads settings only once" in outcome.stderr, outcome


@pytest.mark.parametrize("library", READERS)
@pytest.mark.parametrize("call", ["member(m)", "sync(member(m))"])
def test_one_that_each_call_reads_anew_may_change(library, call, cluster, tmp_path):
    loop = f'print([(Path("settings").write_text(str(m)), {call}) for m in range(10)])'
    outcomes = run_with_oracle(cluster.runner, tmp_path, files_of(library, MEMBER + loop))
    assert_same(*outcomes)
    assert not any("in order" in outcome.stderr for outcome in outcomes)


def test_an_edit_of_one_members_input_runs_only_that_member(cluster, tmp_path):
    source = '@task\ndef member(m): return int(np.loadtxt(f"in{m}"))\n' + ENSEMBLE
    write_files(tmp_path, {SCRIPT: with_imports(source)} | {f"in{m}": "1" for m in range(40)})
    assert cluster.runner.run(tmp_path, options=["--reuse"]).stdout == "{1}\n"
    write_files(tmp_path, {"in0": "2"})
    for count in 1, 0:
        outcome = cluster.runner.run(tmp_path, options=["--reuse"])
        assert (outcome.stdout, outcome.report["executed"]) == ("{1, 2}\n", count), outcome


@pytest.mark.parametrize("variable", ["PYTHONPATH", "UNUSED"])
@pytest.mark.usefixtures("one_go")
def test_the_scripts_own_import_is_not_taken_from_another_run(variable, cluster, tmp_path):
    write_files(tmp_path, files_of("import", AT_THE_TOP + ENSEMBLE))
    how = {"options": ["--reuse"], "env": {variable: f"{tmp_path}/site-packages"}}
    assert cluster.runner.run(tmp_path, **how).stdout == "{'1'}\n"
    write_files(tmp_path, {"settings": "2"})
    outcome = cluster.runner.run(tmp_path, **how)
    assert not outcome.stdout and "settings only once" in outcome.stderr, outcome
    how["options"].append("--fresh")
    assert cluster.runner.run(tmp_path, **how).stdout == "{'2'}\n"


def test_compiled_code_has_its_name_built_in(cluster, tmp_path):
    code = 'int get() { static int v; return v = v ? v : getc(fopen(".unitsrc", "r")) - 48; }'
    module = "import ctypes\ndef value(): return ctypes.CDLL(__file__ + '.so').get()"
    files = {"u.c": f"#include <stdio.h>\n{code}", "site-packages/climate.py": module}
    write_files(tmp_path, files | {SCRIPT: with_imports(MEMBER + ENSEMBLE)})
    words = ["cc", "-shared", "-fPIC", "u.c", "-o", "site-packages/climate.py.so"]
    subprocess.run(words, cwd=tmp_path, check=True)
    for value in 1, 2:
        write_files(tmp_path, {".unitsrc": str(value)})
        assert cluster.runner.run(tmp_path, options=["--reuse"]).stdout == f"{ {value} }\n"
