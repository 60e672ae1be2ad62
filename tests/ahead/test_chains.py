"""Which loops' text says that each turn needs the last."""

import ast

import pytest

from tessel.script.ahead.chains import find, find_cleared, find_draws

PRELUDE = """\
for t in steps:
{}
@tessel.task(cores=2)
def model(*args): ...
def misfit(x): return float(model(x))
def report(*args): print(*args)
"""


def is_chain(body, find=find):
    text = PRELUDE.format("\n".join(f" {line}" for line in body.split(";")))
    return (1, 0) in find(ast.parse(text))


@pytest.mark.parametrize(
    "body",
    [
        "x = float(model(t, x))",
        "r = model(x);x -= r / 2",
        "y = x + draw();q = misfit(y);if draw() < q - p:; x, p = y, q",
        "mid = (low + high) / 2;if model(mid) > 0:; low = mid;else:; high = mid",
        "try:; print(model(dt)); break;except ValueError:; dt /= 2",
        "scores = [model(best + d) for d in steps];best = pick(scores)",
        "with timer():; x = self.model(x).mean()",
    ],
)
def test_a_first_call_that_gets_what_hangs_on_results_makes_a_chain(body):
    assert is_chain(body)


@pytest.mark.parametrize(
    "body",
    [
        "states[t] = model(states[t])",
        "x = start(t);x = model(x);x = model(x)",
        "t = model(t)",
        "best = max(best, model(t));report(best)",
        "r = model(t);if r > best:; best = r; model(best)",
        "print(model(count));count += 1",
        "x = start(t);for year in years:; x = float(model(x))",
        "for m in members:; x = start(m); for year in years:;  x = model(x)",
        "parts = [model(t, k) for k in ks];print([float(k) for k in parts])",
        "for k in ks:; parts.append(model(k));for k in parts:; k = float(k)",
    ],
)
def test_nothing_else_does(body):
    assert not is_chain(body)


@pytest.mark.parametrize(
    ("over", "body", "is_retry"),
    [
        ("('plain', 'slow')", "model(t, out);found = grep(out);if found:; break", True),
        ("range(1, MOST + 1)", "if model(t) > 0:; return t", True),
        ("enumerate(WAYS)", "try:; print(model(t)); break;except ValueError:; pass", True),
        ("range(MOST)", "try:; print(model(t));except ValueError:; continue;break", True),
        ("range(1000)", "if model(t) > 0:; break", False),
        ("range(unknown)", "if model(t) > 0:; break", False),
        ("WAYS", "print(model(t))", False),
        ("WAYS", "for k in ks:; if model(t, k):;  break", False),
    ],
)
def test_a_short_loop_that_may_end_after_its_call_counts_as_a_chain(over, body, is_retry):
    text = PRELUDE.format("\n".join(f" {line}" for line in body.split(";"))).replace("steps", over)
    assert ((1, 0) in find(ast.parse(f"{text}MOST, WAYS = 3, ['a', 'b']"))) is is_retry


def test_only_a_shared_generator_after_the_first_call_counts_as_a_late_draw():
    assert is_chain("x = model(t);model(x, rng.permutation(9))", find_draws)
    assert not is_chain("x = model(rng.normal());model(x)", find_draws)
    assert not is_chain("rng = seeded(t);x = model(t);model(x, rng.normal())", find_draws)


@pytest.mark.parametrize(
    ("line", "names"),
    [
        ("shutil.move('run/a.out', f'logs/{t}.out')", {"a.out"}),
        ("os.remove(OUT)", {"b.nc"}),
        ("OUT.rename('c.nc')", {"b.nc"}),
        ("Path('a.out').unlink()", {"a.out"}),
        ("if model(t): os.remove('a.out')", None),
        ("shutil.copy('a.out', 'c.out')", None),
    ],
)
def test_the_files_that_every_turn_clears_away(line, names):
    text = PRELUDE.format(f" {line}") + "OUT = Path('b.nc')"
    assert find_cleared(ast.parse(text)).get((1, 0)) == names
