"""Arithmetic on variables that can only be numbers is left as it was written."""

import ast

from tessel.script.gating import loader

LOOP = """
import math
def weights(count):
    total = 0.0
    for at in range(100):
        total += math.sin(at * 0.1) * max(at, 3) + abs(total) % 3
    return total
"""


def instructions(module):
    return next(each for each in module.co_consts if hasattr(each, "co_code")).co_code


def gated(text):
    tree = ast.parse(text)
    return instructions(loader.compile_gated(tree, "loop.py", whole=tree))


def test_a_loop_over_numbers_has_no_hook():
    assert gated(LOOP) == instructions(compile(LOOP, "loop.py", "exec"))


def test_it_has_hooks_if_a_star_import_may_have_replaced_a_function():
    assert len(gated("from model import *" + LOOP)) > len(gated(LOOP))
