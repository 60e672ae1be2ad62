"""Sweeps on a cluster: the bits, warnings and errors of a sum whose logs all come free at once."""

import json
import signal

import numpy as np
import psutil
import pytest

from tessel.protocol.work import Body, Call, Lane
from tessel.store.parts import checksum
from tessel.values import codec, recorder, slabs
from tessel.values.plain_logs import NotPlain
from tessel.worker.storage import CorruptInput, Inputs, Outputs
from tessel.worker.sweeping import Sweep
from tests.promises.testbed import send
from tests.runtime.test_summing import done
from tests.runtime.test_summing import four as four
from tests.support.scripts import ORACLE, SCRIPT, write_files

PARKED = """
    import hashlib, os, sys, time, warnings
    import numpy as np
    import tessel
    from tessel import Accumulate, task

    GATE = tessel.untracked(os.path.abspath("gate"))
    cells, count, odd = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]

    def field(number):
        while not number and os.path.exists(GATE):
            time.sleep(0.02)
        x = np.sin(np.arange(cells * 1.0) * number) * 10.0 ** (number % 7)
        if odd == "overflow" and number in (100, 101):
            x[-1] = 1.5e308
        return x[:1] if odd == "broadcast" and number == 100 else x

    @task
    def add(total: Accumulate[np.ndarray], number):
        total += field(number)
        total *= 0.75 if number % 5 == 4 else 1
        np.fmax(total, -field(number + 1) * 1e3, out=total)

    total = np.zeros(cells)
    with warnings.catch_warnings(record=True) as seen:
        warnings.simplefilter("always")
        for number in range(count):
            add(total, number)
        print(hashlib.md5(tessel.sync(total)).hexdigest())
    print([str(each.message) for each in seen])
"""
LARGE, SMALL = ("70000", "200"), ("50", "700")


def run_parked(cluster, folder, args, meanwhile=lambda: None):
    """Hold the first call until the others are done. Return the trace."""
    write_files(folder, {SCRIPT: PARKED})
    expected, trace = ORACLE.run(folder, args=args).stdout, folder.with_name("trace.json")
    (folder / "gate").touch()
    with cluster.runner.start(folder, args=args, options=["--trace", trace]) as running:
        running.wait_for(lambda: done(cluster) >= int(args[1]) - 1, "all but the first call")
        meanwhile()
        (folder / "gate").unlink()
        run = running.finish()
    assert expected and run.stdout == expected, str(run)
    return json.dumps(json.loads(trace.read_text()))


@pytest.mark.parametrize(
    "args", [(*LARGE, "none"), (*LARGE, "overflow"), (*LARGE, "broadcast"), (*SMALL, "overflow")]
)
def test_a_parked_sum_has_the_scripts_bits_and_warnings(args, four, tmp_path):
    trace = run_parked(four, tmp_path / "work", list(args))
    assert ("tessel.replay_each" in trace) == (args[:2] == LARGE)


def test_a_sweep_goes_on_without_a_home_that_has_frozen(four, tmp_path):
    frozen = []

    def freeze():
        node = psutil.Process(four.status()["nodes"][2]["pid"])
        frozen.extend([node, *node.children(recursive=True)])
        send(frozen, signal.SIGSTOP)

    try:
        run_parked(four, tmp_path / "work", [*LARGE, "none"], freeze)
    finally:
        send(frozen, signal.SIGCONT)


class Lanes:
    """Two replays of one log each, in two lanes of this process."""

    def __init__(self, folder, total, update):
        handle = recorder.start()
        update(handle)
        self.log = recorder.finish(handle)
        self.folder, self.feeds, self._extents, self._places = folder, [], [], {}
        for version, value in (1, total), (2, self.log):
            data = b"".join(codec.encode([value]))
            (folder / str(version)).write_bytes(data)
            self._places[version] = len(self._extents), 0, len(data), checksum(data)
            self._extents.append((str(folder / str(version)), 0))

    def first(self, lanes=2):
        assert not self._run(Call(0, 3, 1, b"", [1, 2]), Lane([], [], {4: [1]}, [], lanes))

    def second(self):
        return self._run(Call(0, 5, 1, b"", [4, 2]), Lane([4], [0], {}, []))[0]

    def _run(self, call, lane):
        body, outputs = Body([call], [4], {}, self._places, 9.0, lane), Outputs(str(self.folder))
        inputs, feeds = Inputs(body, self._extents), iter(self.feeds)
        Sweep(body, inputs, outputs, self.feeds.append, lambda: next(feeds, None)).run(id)
        parts = outputs.take()[1][1:]
        return [part.data or (self.folder / part.path).read_bytes() for part in parts]


def awkward(dtype, seed, shape=(3, 11_001)):
    values = np.random.default_rng(seed).choice([0.0, -0.0, np.nan, 0.7, -1 / 3, 5.0, 9.0], shape)
    if np.dtype(dtype).kind == "c":
        return (values + 1j * values[::-1]).astype(dtype)
    return (values if np.dtype(dtype).kind == "f" else abs(np.nan_to_num(values))).astype(dtype)


def add(total, x):
    total += x


def scale_and_clip(total, x):
    total *= x
    total *= 2
    np.maximum(total, x, out=total)


@pytest.mark.parametrize("update", [add, scale_and_clip])
@pytest.mark.parametrize("dtypes", ["dd", "df", "fd", "DD", "gg", "qq", "d?", "BB"])
def test_slabs_make_the_bytes_that_a_whole_replay_stores(update, dtypes, tmp_path):
    total, x = awkward(dtypes[0], 0), awkward(dtypes[1], 1)
    lanes = Lanes(tmp_path, total, lambda handle: update(handle, x))
    lanes.first()
    recorder.replay(total, lanes.log, lanes.log)
    assert len(lanes.feeds) > 1 and lanes.second() == b"".join(codec.encode([total]))


@pytest.mark.parametrize("rest", [0, 1, 2, 5, slabs.GRAIN - 1])
@pytest.mark.parametrize("dtype", "fdFD")
def test_the_last_few_items_get_the_bits_of_the_wholes_tail(dtype, rest, tmp_path):
    """By themselves, they would be multiplied with other rounding, and keep the other NaN."""
    angles = np.random.default_rng(0).random((9, 2 * slabs.GRAIN + rest))
    values = np.exp(1j * angles) if dtype in "FD" else np.copysign(np.nan, angles - 0.5)
    total, *factors = values.astype(dtype)

    def turn(total):
        for factor in factors:
            total *= factor

    lanes, last = Lanes(tmp_path, total, turn), total[2 * slabs.GRAIN :].copy()
    lanes.first()
    slabs.replay_slab(last, total.shape, 2 * slabs.GRAIN, lanes.log, lanes.log)
    recorder.replay(total, lanes.log, lanes.log)
    assert lanes.second() == b"".join(codec.encode([total]))
    assert last.tobytes() == total[2 * slabs.GRAIN :].tobytes()


@pytest.mark.parametrize(("count", "widths"), [(2, {3}), (40, {2}), (500, {1})])
@pytest.mark.parametrize(("dtypes", "rest"), [("dd", 1), ("fd", 4097), ("FF", 3), ("BB", 8191)])
def test_more_lanes_get_narrower_slabs_with_the_same_bits(count, widths, dtypes, rest, tmp_path):
    shape = (100 * slabs.GRAIN + rest,)
    total, x = awkward(dtypes[0], 0, shape), awkward(dtypes[1], 1, shape)
    lanes = Lanes(tmp_path, total, lambda handle: scale_and_clip(handle, x))
    lanes.first(count)
    recorder.replay(total, lanes.log, lanes.log)
    sizes = {len(feed.data) // total.itemsize // slabs.GRAIN for feed in lanes.feeds[:-1]}
    assert sizes == widths and lanes.second() == b"".join(codec.encode([total]))


def underflow(total):
    with np.errstate(under="warn"):
        total *= 1e-320


@pytest.mark.parametrize(
    "update",
    [
        lambda total: add(total, np.full((3, 11_001), np.inf)),
        lambda total: add(total, np.ones(11_001)),
        lambda total: add(total, np.ones((3, 11_001), complex)),
        lambda total: add(total, np.ma.ones((3, 11_001))),
        lambda total: add(total, total),
        lambda total: add(total[1], 1.0),
        lambda total: np.add(1.0, 2.0, out=total),
        lambda total: np.add(total, 1.0, out=total, where=False),
        lambda total: np.add.at(total, 0, 1.0),
        underflow,
    ],
)
def test_any_other_update_is_left_to_the_whole_replay(update, tmp_path):
    total = np.full((3, 11_001), 1 / 3)
    total[-1, -1] = -np.inf
    with pytest.raises(NotPlain):
        Lanes(tmp_path, total, update).first()


@pytest.mark.parametrize("harm", ["loss", "end", "damage"])
def test_a_slab_that_is_lost_or_damaged_ends_the_lane(harm, tmp_path):
    lanes = Lanes(tmp_path, awkward("d", 0), lambda total: add(total, awkward("d", 1)))
    lanes.first()
    if harm == "damage":
        lanes.feeds[1].data = lanes.feeds[1].data[:-1] + b"x"
    else:
        del lanes.feeds[1 if harm == "loss" else -1]
    with pytest.raises(NotPlain):
        lanes.second()


@pytest.mark.parametrize("cells", [300, 40_000])
def test_a_damaged_log_is_the_nodes_fault(cells, tmp_path):
    lanes = Lanes(tmp_path, np.zeros(cells), lambda total: add(total, np.ones(cells)))
    data = bytearray((tmp_path / "2").read_bytes())
    data[-99] ^= 1
    (tmp_path / "2").write_bytes(data)
    with pytest.raises(CorruptInput):
        lanes.first()
