"""Only read-after-write orders tasks.

In each script two parties must run at the same time, because each waits for the other's marker
file. A runtime that orders them gives a failure, whatever the speed of the machine.
"""

import textwrap

import pytest

from tests.support.cases import with_imports
from tests.support.scripts import SCRIPT, write_files

MEET = """
def meet(n):
    folder = Path(__file__).resolve().parent
    mine, other = (tessel.untracked(folder / f"arrived-{each}") for each in (n, 1 - n))
    mine.touch()
    deadline = time.monotonic() + 60
    while not other.exists():
        assert time.monotonic() < deadline, "the other party never started"
        time.sleep(0.01)
"""

SCRIPTS = {
    "after-a-setting-is-taken-on": """
        @task
        def run(n):
            np.set_printoptions(threshold=sys.maxsize)
            if n >= 0:
                meet(n)
        for n in -1, 0, 1:
            run(n)
    """,
    "tasks-that-set-things-for-themselves": """
        import ctypes, scipy.constants, sklearn
        libc = ctypes.CDLL(None)
        @task
        def run(n):
            scipy.constants.G = n
            libc.srand(n), libc.rand()
            np.ma.set_fill_value(np.ma.zeros(1), n)
            os.environ["CASE"] = str(n)
            subprocess.run("true")
            with sklearn.config_context(working_memory=n):
                meet(n)
            return n
        for n in range(2):
            run(n)
    """,
    "arrays-that-libraries-have-had": """
        import scipy.ndimage, xarray
        @task
        def step(state: ReadWrite[np.ndarray], row: ReadWrite, model: ReadWrite, n):
            meet(n)
        def run(grid, looks):
            for n, row in enumerate(grid):
                state, model = np.zeros(3), {"heat": np.ma.zeros(3)}
                looks += [scipy.ndimage.gaussian_filter(x, 1) for x in (state, row, model["heat"])]
                looks.append(xarray.DataArray(state))
                yield step(state, row, model=model, n=n)
        results = [*run(np.zeros((2, 3)), [])]
    """,
    "one-buffer-that-methods-and-libraries-fill": """
        import scipy.ndimage
        class Model:
            def fill(self, into, n):
                into[:] = n
        @task
        def fill(out: Write[np.ndarray], model, field, n):
            meet(n)
            model.fill(out[0], n)
            field.sum(axis=0, out=out[1])
            scipy.ndimage.laplace(field[0], output=out[2])
        out = np.zeros((3, 2))
        for n in 0, 1:
            fill(out, Model(), np.ones((2, 2)), n)
    """,
    "indirect-calls-on-arrays-that-a-library-gave-back": """
        import scipy.ndimage
        @task
        def step(state: ReadWrite[np.ndarray], n, rate):
            meet(n)
        states = [np.zeros(3), np.zeros(3)]
        looks = [scipy.ndimage.laplace(state) for state in states]
        results = list(map(functools.partial(step, rate=len(looks)), states, (0, 1)))
    """,
    "two-readers": """
        @task
        def read(values, path: ReadFile, n):
            meet(n)
        values = np.zeros(50_000)
        for n in 0, 1:
            read(values, __file__, n)
    """,
    "look-ups-that-add-no-key-or-none-that-is-seen": """
        @task
        def mean(groups, rates, n):
            meet(n)
            return np.mean(groups[n]) * rates[n], [groups[each][0] for each in (n, 0)]
        groups = collections.defaultdict(list, {0: [1], 1: [2]})
        rates = collections.defaultdict(float)
        means = [mean(groups, rates, n) for n in groups]
        print(dict(zip(groups, means)))
    """,
    "look-ups-whose-keys-are-seen-later": """
        @dataclasses.dataclass
        class Config:
            rates: dict
            n: int = 0
        @task
        def run(config):
            meet(config.n)
            return config.rates[config.n]
        config = Config(collections.defaultdict(float))
        for n in 0, 1:
            config.rates[f"last{n}"] += n
            run(dataclasses.replace(config, n=n))
        assert list(config.rates) == ["last0", 0, "last1", 1]
    """,
    "readers-of-a-cached-property": """
        class Grid:
            @functools.cached_property
            def weights(self):
                return np.ones(3)
            @functools.cached_property
            def start(self):
                return 10.0
        @task
        def weigh(grid, n):
            now = grid.start
            now += n
            meet(n)
            weights = grid.weights / 3
            weights[0] = n
        grid = Grid()
        for n in 0, 1:
            weigh(grid, n)
    """,
    "fillers-of-lazy-attributes": """
        class Model:
            def __init__(self):
                self.solved, self.settings = {}, {"year": 0}
            def __getstate__(self):
                return {**vars(self), "solved": {}}
        @task
        def solve(model, n):
            meet(n)
            return model.solved.setdefault(n, 2 * n)
        model = Model()
        for n in 0, 1:
            model.settings["year"] = n
            solve(model, n)
    """,
    "readers-and-writers-of-cached-properties": """
        class Grid:
            n = 1
            @functools.cached_property
            def weight(self):
                return 1 / self.n
        @task
        def weigh(grid, n):
            meet(n)
            return grid.weight
        @task
        def refine(grid: ReadWrite):
            grid.n += 1
        for n, grid in enumerate([Grid(), Grid()]):
            weigh(grid, n)
            refine(grid)
    """,
    "arithmetic-on-cached-properties": """
        import pandas as pd
        @dataclasses.dataclass
        class Run:
            steps: int
            dt: float
            @functools.cached_property
            def start(self):
                return self.steps * self.dt
            @functools.cached_property
            def climate(self):
                return pd.Series([1.0, 2.0])
        @task
        def step(run, n):
            now = run.start
            now += n
            meet(n)
            return run.climate.add(now).sum()
        run = Run(3, 2.0)
        for n in 0, 1:
            step(run, n)
    """,
    "returned-accumulator-of-means": """
        import pandas as pd
        @task
        def add(total: Accumulate[np.ndarray], series, n):
            if n >= 0:
                meet(n)
            total += series.mean()
            return total
        total, series = np.zeros(3), pd.Series([1.0, 2.0])
        for n in -1, 0, 1:
            total = add(total, series, n)
        assert total.tolist() == [4.5] * 3
    """,
    "compiled-code-after-a-whole-write": """
        import ctypes
        @task
        def clear(values: Write[np.ndarray], n):
            meet(n)
            values[:] = n
            ctypes.memset(values.ctypes.data, 0, 8)
        values = np.zeros(3)
        for n in 0, 1:
            clear(values, n)
    """,
    "arrays-whose-address-was-only-used": """
        import ctypes, scipy.linalg
        @task
        def step(state: ReadWrite[np.ndarray], n):
            meet(n)
        for n in 0, 1:
            state = np.eye(3)
            ctypes.memset(state.ctypes.data, 0, 8)
            print(scipy.linalg.eigvalsh(state))
            step(state, n)
    """,
    "write-after-write": """
        @task
        def write(values: Write[np.ndarray], path: WriteFile, folder: WriteDir, n):
            meet(n)
            values[:] = n
            Path(path).write_text(str(n))
            shutil.rmtree(folder, ignore_errors=True)
            os.mkdir(folder)
        values = np.zeros(3)
        for n in 0, 1:
            write(values, "a.txt", "out", n)
        assert sync(values)[0] == 1 and open(sync("a.txt")).read() == "1"
    """,
    "read-write-after-read": """
        @task
        def read(values, path: ReadFile):
            meet(0)
            return len(values), Path(path).read_text()
        @task
        def change(values: ReadWrite[list], path: ReadWriteFile):
            values.append(1)
            Path(path).write_text("new")
            meet(1)
        values = []
        Path("a.txt").write_text("old")
        seen = read(values, "a.txt")
        change(values, "a.txt")
        assert sync(seen) == (0, "old")
    """,
    "accumulate": """
        @task
        def add(total: Accumulate[list], n):
            meet(n)
            total.append(n)
        total = []
        for n in 0, 1:
            add(total, n)
        assert sync(total) == [0, 1]
    """,
    "accumulate-in-every-plain-way": """
        import contextlib
        @contextlib.contextmanager
        def timer():
            yield
        def timed(function):
            @functools.wraps(function)
            def wrapper(*args, **kwargs):
                result = function(*args, **kwargs)
                return result
            return wrapper
        def helper(total, x):
            total += x
            return total
        @dataclasses.dataclass
        class Statistics:
            count: int = 0
            names: list = dataclasses.field(default_factory=list)
        @task
        @timed
        def add(
            n, total: Accumulate, table: Accumulate, counts: Accumulate, statistics: Accumulate,
            named: dict[str, Accumulate], several: list[Accumulate], spare: Accumulate = None,
        ):
            meet(n)
            try:
                total = helper(total, n)
                np.maximum(total, n, out=total)
            except ValueError as error:
                return error
            with open(os.devnull) as file:
                table["sum"][n] += len(file.read())
            rows, sums = table["rows"], table["sum"]
            def finish():
                rows.append([n])
            with timer():
                sums += n
                table[f"member {n}"] = n
                finish()
            counts.update([n])
            counts[n, "a"] += 1
            statistics.count += 1
            statistics.names.append(n)
            named["tas"] += n
            for index, each in enumerate(several):
                each += index
            if spare is not None:
                spare += 1
        sums = np.zeros(2), {"sum": np.zeros(2), "rows": []}, collections.Counter(), Statistics()
        sums += {"tas": np.zeros(1)}, [np.zeros(1), np.zeros(1)]
        for n in 0, 1:
            add(n, *sums)
        barrier()
    """,
    "best-of-a-generator-by-a-key": """
        @task
        def run(n):
            meet(n)
            return np.full(2, n)
        def error(result):
            return abs(result - observed).sum()
        observed = np.ones(2)
        assert min((run(n) for n in (0, 1)), key=error)[0] == 1
    """,
    "logs-caches-and-generators": """
        import logging
        @functools.cache
        def settings(n):
            return {"n": n}
        @task
        def run(n):
            logging.warning("party %d", n)
            meet(settings(n)["n"])
            return 1
        def calls():
            for n in 0, 1:
                handler = logging.FileHandler(f"{n}.log")
                logging.root.addHandler(handler)
                logging.warning("calling %s", settings(n))
                yield run(n)
                logging.root.removeHandler(handler)
                handler.close()
        assert sum(calls()) == 2
    """,
    "rows-of-one-array": """
        @task
        def update(row: ReadWrite[np.ndarray], n):
            meet(n)
            row += n + 1
        grid = np.zeros((2, 3))
        for n in 0, 1:
            update(grid[n], n)
        assert sync(grid).sum() == 9
    """,
    "columns-of-one-array": """
        @task
        def update(column: ReadWrite[np.ndarray], n):
            meet(n)
            column += n + 1
        grid = np.zeros((3, 2))
        for n in 0, 1:
            update(grid[:, n], n)
        assert sync(grid).sum() == 9
    """,
    "futures-kept-in-containers": """
        @task
        def run(n):
            meet(n)
        listed, named = [], {}
        for n in 0, 1:
            named[n] = run(n)
            listed.append(named[n])
            assert len(listed) == len(list(zip(listed, named.values())))
    """,
    "methods-of-two-objects": """
        class Model:
            @task
            def step(self: ReadWrite[object], n=None):
                if n is not None:
                    meet(n)
        for n, model in enumerate([Model(), Model()]):
            model.step(n)
            model.step()
    """,
    "task-that-prints": """
        @task
        def run(n):
            print(n)
            meet(n)
        for n in 0, 1:
            run(n)
            print("submitted", n)
    """,
    "files-in-one-directory": """
        @task
        def write(path: WriteFile, n):
            meet(n)
            Path(path).write_text("")
        for n in 0, 1:
            os.makedirs("out", exist_ok=True)
            write(os.path.join("out", f"{n}.txt"), n)
    """,
    "script-writes-another-file": """
        @task
        def write(path: WriteFile, n):
            meet(n)
            Path(path).write_text("")
        for n in 0, 1:
            Path("namelist").write_text(str(n))
            write(f"{n}.txt", n)
    """,
    "sync-waits-for-its-argument-alone": """
        @task
        def slow(values: ReadWrite[list]):
            meet(0)
        @task
        def quick(values: ReadWrite[list], path: WriteFile):
            Path(path).write_text("")
            return 1
        slow([])
        values = []
        assert sync([quick(values, "a.txt"), values, "a.txt"]) == [1, [], "a.txt"]
        meet(1)
    """,
}


@pytest.mark.parametrize("name", SCRIPTS)
def test_parties_run_at_the_same_time(name, cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: with_imports(MEET + textwrap.dedent(SCRIPTS[name]))})
    outcome = cluster.runner.run(tmp_path)
    assert outcome.status == 0, str(outcome)
    assert {"arrived-0", "arrived-1"} <= outcome.files.keys()


def test_only_the_maker_of_a_matrix_that_calls_sort_is_moved_to_the_script(cluster, tmp_path):
    source = """
        import scipy.sparse as sp
        @task
        def assemble():
            return sp.csr_array(([1e16, -1e16, 1.0], [2, 1, 0], [0, 3]))
        largest = task(lambda A: (A.max(), os.getpid()))
        total = task(lambda A: ((A @ [1, 1, 1]).sum(), os.getpid()))
        A = assemble()
        results = [largest(A) for _ in range(2)]
        results += [total(A) for _ in range(2)]
        print([(float(value), pid == os.getpid()) for value, pid in sync(results)])
    """
    write_files(tmp_path, {SCRIPT: with_imports(textwrap.dedent(source))})
    outcome = cluster.runner.run(tmp_path)
    assert outcome.stdout == f"{[(1e16, False)] * 2 + [(0.0, False)] * 2}\n", str(outcome)


def test_calls_that_hand_a_module_on_do_not_wait_for_its_lists(cluster, tmp_path):
    source = """
        import settings
        def step(module, n):
            meet(n)
            return module.DT
        @task
        def run(state: ReadWrite[list], n):
            state.append(step(settings, n))
        for n, state in enumerate(settings.members):
            settings.results.append(run(state, n))
        print(settings.members)
    """
    settings = "DT, results, members = 3, [], [[], []]\ndef count():\n    return len(results)\n"
    script = with_imports(MEET + textwrap.dedent(source))
    write_files(tmp_path, {SCRIPT: script, "settings.py": settings})
    outcome = cluster.runner.run(tmp_path)
    assert outcome.stdout == "[[3], [3]]\n", str(outcome)


def test_a_large_key_of_a_cache_does_not_go_with_other_calls(cluster, tmp_path):
    source = """
        class Grid:
            def __init__(self, size):
                self.heights = np.ones(size)
            @functools.cache
            def total(self):
                return float(self.heights.sum())
        @task
        def total(grid):
            os.write(2, b"<ran>")
            return grid.total()
        large = Grid(1_000_000)
        large.total()
        large.heights[0] = time.time()
        print(sync(total(Grid(10))))
        barrier()
        raise NameError
    """
    write_files(tmp_path, {SCRIPT: with_imports(textwrap.dedent(source))})
    runs = [cluster.runner.run(tmp_path) for _ in range(2)]
    assert [(run.stdout, run.stderr.count("<ran>")) for run in runs] == [
        ("10.0\n", 1),
        ("10.0\n", 0),
    ]


def test_large_read_argument_is_stored_about_once(cluster, tmp_path):
    source = """
        @task
        def pick(values, n):
            return values[n]
        values = np.arange(1_000_000.0)
        print(sum(sync([pick(values, n) for n in range(400)])))
    """
    write_files(tmp_path, {SCRIPT: with_imports(textwrap.dedent(source))})
    outcome = cluster.runner.run(tmp_path)
    assert outcome.stdout == f"{float(sum(range(400)))}\n", str(outcome)
    assert outcome.report["stored_peak_bytes"] < 5 * 8_000_000
