"""A resumed script does not meet the paths that it made itself, wherever it could tell."""

import pytest

from tests.files.test_second_runs import BEFORE, FAIL, Study
from tests.support.scripts import write_files

TASK = "@task\ndef half(number):\n    return number / 2\n"
SERIES = "import xarray as xr\ndata = xr.Dataset({'t': ('time', [float(half(1))])})\n"
CASES = {
    "netcdf": (
        """
import netCDF4
with netCDF4.Dataset("series.nc", "a") as data:
    if "t" not in data.variables:
        data.createDimension("time", None)
        data.createVariable("t", "f8", ("time",))
    data["t"][len(data["t"])] = float(half(1))
    print(*data["t"][:])
""",
        "0.5",
    ),
    "zip": (
        """
import zipfile
with zipfile.ZipFile("all.zip", "a") as archive:
    archive.writestr("mean", str(half(1)))
    print(*archive.namelist())
""",
        "mean",
    ),
    "zarr": (SERIES + 'data.to_zarr("s.zarr", consolidated=False); print("saved")', "saved"),
    "zarr-appended": (
        SERIES
        + """
for year in range(2):
    if os.path.exists("s.zarr"):
        data.to_zarr("s.zarr", append_dim="time", consolidated=False)
    else:
        data.to_zarr("s.zarr", consolidated=False)
print(*xr.open_zarr("s.zarr", consolidated=False, chunks=None).t.values)
""",
        "0.5 0.5",
    ),
    "zarr-in-one-line": (
        SERIES
        + """
for year in range(2):
    data.to_zarr("s.zarr", append_dim="time" if os.path.exists("s.zarr") else None)
print(*xr.open_zarr("s.zarr", chunks=None).t.values)
""",
        "0.5 0.5",
    ),
    "exclusive": ('print(open("out", "x").write(str(half(1))))', "3"),
    "refusal": (
        """
if os.path.exists("out"):
    raise SystemExit("out is there already")
print(Path("out").write_text(str(half(1))))
""",
        "3",
    ),
    "listing": (
        """
names = sorted(glob.glob("bal*"))
Path("balances").write_text(str(half(1)))
print(*names)
""",
        "balance",
    ),
    "listing-then-checked": (
        """
names = sorted(glob.glob("bal*"))
mean = float(half(len(names)))
Path("balances").write_text(str(mean))
if mean < 0:
    raise ValueError
print(*names)
""",
        "balance",
    ),
    "newest": (
        """
start = int(max(["r_0", *glob.glob("r_*")])[2:])
for year in range(start + 1, start + 3):
    Path(f"r_{year}").write_text(str(half(year)))
    if year == start + 2:
        print(year)
""",
        "2",
    ),
    "first-free": (
        """
number = 0
while os.path.exists(f"run_{number}"):
    number += 1
os.makedirs(f"run_{number}", exist_ok=True)
write(f"run_{number}/history")
print(read(f"run_{number}/history"), number)
""",
        "written 0",
    ),
    "counted": (
        """
name = f"run_{len(glob.glob('run_*'))}"
os.makedirs(name, exist_ok=True)
print(name, half(1))
""",
        "run_0 0.5",
    ),
    "hidden": (
        """
year = Path(".state/year")
year.write_text(str(half(float(year.read_text()))))
print(year.read_text())
""",
        "4.0",
    ),
    "imported": ("import settings\nprint(half(1))", "0.5"),
}


@pytest.fixture
def study(cluster, tmp_path):
    return Study(cluster.runner, tmp_path)


@pytest.mark.parametrize("case", CASES)
def test_each_run_starts_without_them(case, study):
    lines, printed = CASES[case]
    write_files(study.work, {".state/year": "8", "settings.py": "import os; os.makedirs('out')"})
    study.fail(TASK + lines)
    study.crash(TASK + lines)
    assert study.run(TASK + lines).stdout == printed + "\n"


@pytest.mark.parametrize("stop", ["fail", "crash"])
def test_a_half_written_table_is_not_taken_for_done(stop, study):
    lines = """
for member in range(2):
    if os.path.exists(f"table{member}"):
        continue
    print(member)
    with open(f"table{member}", "w") as table:
        for year in range(2):
            print(half(year), file=table, flush=True)
            if member:
                %s
"""
    getattr(study, stop)(TASK + lines % {"fail": "raise NameError", "crash": "pause()"}[stop])
    assert study.run(TASK + lines % "pass").stdout == "0\n1\n"
    assert study.files() == BEFORE | {f"table{member}": "0.0\n0.5\n" for member in range(2)}


@pytest.mark.parametrize("order", [1, -1])
def test_files_that_count_programs_stay(order, study):
    steps = ['os.system(f"printf {member} >> ../ran")', 'Path(f"done{member}").write_text("")']
    lines = """
state = {}
state.setdefault("next", len(glob.glob("done*")))  # Its reach is not known.
for member in range(state["next"], %d):
    %s
half(1)
"""
    body = "; ".join(steps[::order])
    study.fail(TASK + lines % (2, body))
    study.run(TASK + lines % (3, body))
    assert (study.work.parent / "ran").read_text() == "012"


DRAW = 'os.system("printf + >> ../ran")'
CACHES = {
    "seeds": """
if not os.path.exists("seeds"):
    with open("seeds", "w") as file:
        for _ in range(3):
            print(os.urandom(8).hex(), file=file)
print(open("seeds").read())
""",
    "listed": """
if "seeds" not in os.listdir():
    Path("seeds").write_text(os.urandom(8).hex())
print(open("seeds").read())
""",
    "cache": """
import joblib
def draw():
    return os.urandom(8).hex()
print(joblib.Memory("kept", verbose=0).cache(draw)())
""",
}
RECORDS = {
    "log": f"""
if not os.path.exists("log"):
    with open("log", "w") as log:
        print(half(1), file=log)
        {DRAW}
print(open(untracked("../ran")).read())
""",
    "progress": f"""
import h5py
with h5py.File("done.h5", "a") as done:
    if "member" not in done:
        {DRAW}
        done["member"] = 1
print(open(untracked("../ran")).read())
""",
}


@pytest.mark.parametrize("case", CACHES)
def test_a_cache_is_made_again_unless_it_is_kept(case, study):
    lines = TASK + CACHES[case] + "half(2)\n"
    first, second = (study.run(lines + FAIL, status=1).stdout for _ in range(2))
    assert first != second == study.run(lines, "--keep").stdout


@pytest.mark.parametrize("case", RECORDS)
def test_a_program_under_a_record_is_not_run_again(case, study):
    lines = TASK + RECORDS[case] + "half(2)\n"
    assert study.run(lines + FAIL, status=1).stdout == study.run(lines).stdout


@pytest.mark.parametrize(
    "asking",
    [
        'if not os.path.exists("in"):\n    os.mkdir("in"); raise SystemExit("fill it")',
        'if not os.path.exists("in/co2"):\n    os.makedirs("in", exist_ok=True)\n'
        '    Path("in/co2").write_text("0"); raise SystemExit("edit it")',
        'is_new = not os.path.exists("in")\nos.makedirs("in", exist_ok=True)\n'
        'if is_new:\n    raise SystemExit("fill it")',
    ],
)
def test_what_the_user_is_asked_to_fill_stays(asking, study):
    lines = asking + '\nprint(read("in/co2"))'
    study.run(lines, status=1)
    write_files(study.work, {"in/co2": "560"})
    if options := ["--keep"] * ("edit it" in asking):  # The job has written that file too.
        assert "--keep" in study.run(lines, status=1).stderr
        assert study.files() == BEFORE | {"in/co2": "560"}
    assert study.run(lines, *options).stdout == "560\n"
    assert study.files() == BEFORE | {"in/co2": "560"}


@pytest.mark.parametrize(
    "stop",
    [
        'try:\n    open("once", "x")\nexcept FileExistsError:\n    pass\nelse:\n    os._exit(1)',
        'first = not os.path.isdir("once")\nos.makedirs("once", exist_ok=True)\n'
        "if first:\n    os._exit(1)",
        'import re; n = sum(bool(re.match("try", name)) for name in os.listdir())\n'
        'Path(f"try{n}").write_text("")\nif n == 0:\n    raise NameError',
        'n = len(glob.glob("try*"))\nPath(f"try{n}").write_text("")\n'
        "if n == 0:\n    raise NameError",
    ],
)
def test_a_script_that_stops_once_by_a_file_goes_on_if_it_is_kept(stop, study):
    lines = 'sync([read(name) for name in glob.glob("bal*")])\n' + stop
    notices = [study.run(lines, status=1).stderr for _ in range(3)]
    assert "--keep" in notices[-1]
    study.run(lines, "--keep")
