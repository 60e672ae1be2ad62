"""Which tasks are proved not to read their first argument, and so do not wait for it."""

import importlib.util

import pytest

from tessel.usercode.declared.overwrites import Proof

MODULE = """
import numpy as np, scipy.ndimage, scipy.special
def helper(x, into): into[0] = x
def reader(x, into): into[0] = max(x, into[0])
def passing(*args, **kwargs): return helper(*args, **kwargs)
class Model:
    def run(self, into): self.put(into)
    def put(self, into): into[0] = 1
    def look(self, into): reader(1, into)
class Fickle(Model):
    def __init__(self): self.chosen = self.look
    def chosen(self, into): into[0] = 1
class Reading(Model):
    def put(self, into): reader(1, into)
model, patched = Model(), Model()
vars(patched)["put"] = patched.look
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
    "model.run(out); made = Model(); made.run(out)",
    "scipy.ndimage.laplace(other, output=out); scipy.special.erf(other, out=out)",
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
    "Reading().run(out)",
    "Fickle().chosen(out)",
    "patched.run(out)",
    "scipy.ndimage.laplace(out, output=out)",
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
