"""Which handlers count as a loop's ordinary work."""

import contextlib
import runpy
import sys

import pytest

from tessel.usercode.detours import is_detour

SCRIPT = """
def work():
    {loop}:
        try:
            raise {error}
        {clause}:
            seen.append(is_detour(sys.exception()))
            {then}
        return
work()
"""
USUAL = {"loop": "for _ in 'a'", "error": "OSError", "clause": "except BaseException", "then": ""}


@pytest.mark.parametrize(
    "change",
    [
        {},
        {"loop": "if True"},
        {"loop": "while True"},
        {"error": "KeyboardInterrupt"},
        {"clause": "finally"},
        *({"then": f"if not seen: {each}"} for each in ("raise", "break", "return", "sys.exit()")),
    ],
    ids=str,
)
def test_only_a_handler_that_goes_on_with_its_loop_is_a_detour(change, tmp_path):
    (file := tmp_path / "job.py").write_text(SCRIPT.format_map(USUAL | change))
    seen = []
    with contextlib.suppress(OSError):
        runpy.run_path(str(file), {"seen": seen, "is_detour": is_detour, "sys": sys})
    assert seen == [not change]
