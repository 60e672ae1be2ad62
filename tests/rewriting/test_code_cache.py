"""Compiled modules are kept under TESSEL_HOME, and never outlive their text."""

import os
import subprocess
import sys

SCRIPT = """\
import sys
import tessel
print("numpy" in sys.modules)
import model

@tessel.task
def step():
    return model.answer()

print(step() + model.answer(), model.is_number(step()))
"""
MODEL = "def answer(): return {}\ndef is_number(x): return type(x) is int\n" + "# padding\n" * 300


def test_an_edit_or_a_torn_entry_is_compiled_again(tmp_path):
    def run():
        env = os.environ | {"TESSEL_HOME": str(tmp_path / "home"), "TESSEL_SLOTS": "1"}
        command = [sys.executable, "main.py"]
        return subprocess.check_output(command, cwd=tmp_path, env=env, text=True, timeout=120)

    def entries():
        return {path: path.stat().st_mtime_ns for path in (tmp_path / "home/code").iterdir()}

    (tmp_path / "main.py").write_text(SCRIPT)
    (model := tmp_path / "model.py").write_text(MODEL.format(1))
    assert run() == "False\n2 True\n"
    first, status = entries(), model.stat()
    assert run() == "False\n2 True\n"
    assert entries() == first != {}
    model.write_text(MODEL.format(2))
    os.utime(model, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert run() == "False\n4 True\n"
    for path in first:
        path.write_bytes(path.read_bytes()[:-9])
    assert run() == "False\n4 True\n"
    assert entries().keys() == first.keys()
