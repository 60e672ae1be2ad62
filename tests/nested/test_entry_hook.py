"""A function with a hook at its start does what it did, unless the hook answers for it."""

import inspect
import traceback
from types import FunctionType

import pytest

from tessel.cpython.splicing import with_entry_hook


class Hook:
    def __init__(self, answers):
        self.answers, self.seen = answers, []

    def __contains__(self, values):
        self.seen.append(values)
        return self.answers

    def __neg__(self):
        return "from the hook"


def hooked(function, gate, hook):
    code = with_entry_hook(function.__code__, gate, hook)
    return FunctionType(code, function.__globals__, None, None, function.__closure__)


def make_function(offset):
    def function(first, /, second, *rest, third, **others):
        while second < 3:
            second += 1
        try:
            return [first // each for each in rest], (lambda: third + offset)(), second, others
        except ZeroDivisionError:
            return "caught"

    return function


@pytest.mark.parametrize(("gate", "calls"), [((), 0), ((None,), 2)])
def test_the_body_runs_unless_the_hook_answers(gate, calls):
    plain, hook = make_function(10), Hook(False)
    function = hooked(plain, gate, hook)
    assert function(6, 0, 2, 3, third=1, more=2) == ([3, 2], 11, 3, {"more": 2})
    assert function(6, 0, 0, third=1) == "caught"
    assert inspect.signature(function) == inspect.signature(plain)
    assert len(hook.seen) == calls


def test_the_hook_gets_arguments_and_cells_and_gives_the_result():
    plain, hook = make_function(10), Hook(True)
    assert hooked(plain, (None,), hook)(6, 0, 2, third=1, more=2) == "from the hook"
    assert hook.seen == [(6, 0, 1, (2,), {"more": 2}, *plain.__closure__)]


def test_a_function_with_hundreds_of_parameters_keeps_its_lines():
    names, scope = [f"p{number}" for number in range(300)], {}
    exec(f"def wide({', '.join(names)}):\n    pass\n    raise KeyError(p299)", scope)
    with pytest.raises(KeyError, match="299") as raised:
        hooked(scope["wide"], (None,), hook := Hook(False))(*range(300))
    assert hook.seen == [tuple(range(300))]
    assert traceback.extract_tb(raised.tb)[-1].lineno == 3
