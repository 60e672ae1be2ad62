"""A loop with one everyday use of a pending value does what it does line by line."""

import textwrap

import pytest

from tests.support.cases import with_imports
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle

PRELUDE = """
import logging
logging.basicConfig(stream=sys.stdout, level="INFO", format="%(lineno)d %(name)s %(message)s")
def work(m):
    time.sleep(0.02)
    return np.random.default_rng(m).normal(size=4)
@dataclasses.dataclass
class Model:
    member: int
    year: int = 0
    tas: object = None
@task
def field(m): return work(m)
@task
def score(m): return float(work(m).mean())
@task
def pair(m): return m, work(m)
@task
def record(m): return {"member": m, "tas": work(m), "inner": {"mean": 0.5 * m}}
@task
def dataset(m): return xr.Dataset({"tas": ("x", work(m))}, coords={"x": [1, 2, 3, 4]})
@task
def step(state: ReadWrite[np.ndarray], m): state += work(m)
@task
def integrate(model: ReadWrite[Model]): model.tas = work(model.member) + model.year
@task
def use(value): return repr(value)
out, total, best, grid = [], 0.0, -9.0, np.zeros((3, 4))
sums = {"tas": np.zeros(4)}
with open("rows", "w", newline="") as rows:
  for m in range(3):
"""
ENDING = """
print(sync(out), total, best, grid, sums)
"""
LOOPS = {
    "arithmetic": "out.append(use(-(score(m) * 2 + m) / (1 + abs(score(m)))))",
    "array-on-the-left": "out.append(use(np.ones(4) - field(m) ** 2))",
    "comparison": "out.append(use(field(m) > m))",
    "running-total": "total += score(m)",
    "running-maximum": "best = max(best, float(score(m)))",
    "array-total": "grid += field(m)",
    "row-total": "grid[m % 2] += field(m)",
    "element-total": "grid[0, 1] += score(m)",
    "total-in-a-dict": 'sums["tas"] += record(m)["tas"]',
    "unpack": "member, tas = pair(m)\nout.append((member, use(tas)))",
    "items": 'r = record(m)\nout.append((r["member"], r["inner"]["mean"], use(r["tas"][1:])))',
    "methods": "out.append(field(m).reshape(2, 2).mean(axis=0).tolist())",
    "numpy": "out.append(use(np.mean([np.clip(field(m), -1, 1), np.sin(field(m))], axis=0)))",
    "xarray": "out.append(float((dataset(m).tas - 1).sel(x=2)))",
    "attribute": "model = Model(m)\nintegrate(model)\nout.append(use(model.tas))",
    "set-attribute": "model = Model(m)\nfor y in range(2):\n    model.year = y\n"
    "    integrate(model)\nout.append(model.tas.sum())",
    "change-state": "s = np.zeros(4)\nstep(s, m)\ns *= 0.5\ns[0] = 1\n"
    "step(s, m)\nout.append(s.copy())",
    "print": 'print("member", m, score(m), [field(m)], sep=": ")',
    "f-string": 'print(f"{m}: {score(m):.3f} {field(m)!r} {score(m)=}")',
    "other-formats": 'print("%d %.2f" % (m, score(m)), "{:.1f}".format(score(m)))',
    "logging": 'logging.info("%.2f", score(m))\nlogging.getLogger("a").warning(f"{score(m)}")\n'
    'logging.debug("%s", score(m))',
    "assert": 'x = score(m)\nassert -9 < x < 9, f"{x:d}"\nassert not np.isnan(field(m)).any()',
    "rows": 'csv.writer(rows).writerow([m, score(m)])\nrows.write(f"{score(m)}|")\n'
    'print("é", file=rows)',
    "a-file-each": 'with open(f"m{m}", "w", newline="\\r\\n") as file:\n'
    '    print(m, score(m), file=file)\n    json.dump({"x": score(m)}, file, indent=1)\n'
    '    csv.DictWriter(file, ["a", "b"], delimiter=";").writerow({"b": score(m)})',
    "save": 'np.save(f"m{m}", field(m))\nPath(f"m{m}.txt").write_text(str(score(m)))\n'
    'dataset(m).to_netcdf(f"m{m}.nc", format="NETCDF3_CLASSIC")',
}


@pytest.mark.parametrize("name", LOOPS)
def test_loop_matches_the_oracle(name, cluster, tmp_path):
    source = with_imports(PRELUDE + textwrap.indent(LOOPS[name], "    ") + ENDING)
    assert_same(*run_with_oracle(cluster.runner, tmp_path, {SCRIPT: source}))
