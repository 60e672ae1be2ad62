"""Which tasks are proved not to read their first argument, and so do not wait for it."""

import importlib.util

import pytest

from tessel.usercode.declared.overwrites import Proof

MODULE = """
import numpy as np
def helper(x, into): into[0] = x
def reader(x, into): into[0] = max(x, into[0])
def passing(*args, **kwargs): return helper(*args, **kwargs)
def task(out, other):
    {}
"""
PROVED = [
    "out[:] = 1; out += other.update(out)",
    "for i in range(len(out)): out[i] = i\n    return out.mean()",
    "for i, row in enumerate(out): row[:] = i + 1",
    "for name, field in out.items(): field.fill(len(name + 's'))",
    "row = out.reshape(-1, 2).T[0]; row[:] = np.zeros_like(row) + out.size",
    "np.add(other, 1, out=out); out *= 2",
    "rng = np.random.default_rng(other); rng.random(out=out)",
    "np.copyto(out, other)",
    "helper(1, out); helper(1, into=out[1:])",
    "passing(1, out); passing(1, into=out)",
]
UNPROVED = [
    "out[0] = 1; out[1] += 1",
    "first = out.max(); out[:] = first",
    "out[0] = 1; print(out); out[1] = 1",
    "other.update(out=out)",
    "helper = other; helper(1, out)",
    "reader(1, out)",
    "rows = [out]; other(*rows)",
    "for row in out: other(row)",
    "old, out = out, other; out[:] = 0; other(old)",
    "other(**locals())",
    "print(np.add(other, 1, out=out, where=other)); out[:] = 0",
]


@pytest.mark.parametrize("body", PROVED + UNPROVED)
def test_only_known_uses_are_proved(body, tmp_path):
    (path := tmp_path / "model.py").write_text(MODULE.format(body))
    spec = importlib.util.spec_from_file_location("model", path)
    spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    assert Proof(module.task, 0).holds() == (body in PROVED)
