"""What `members.py` and `fields.py` must give, bit for bit, and how soon they could."""

import heapq

import numpy as np

from bench.clusters import BenchmarkFailed
from bench.fleet import model

_MEMBERS_AT_ONCE = 2000


def check_members(folder, printed, settings):
    repeats, years, total, lines = settings["repeats"], settings["years"], _Total(), []
    told = [y for y in range(1, years + 1) if y % settings["restart_every"] == 0 or y == years]
    for member, history in _histories(settings, total):
        for year in told:
            peak = history[:year].max()
            lines.append(f"member {member} year {year}: peak {peak:.6f}, restart written\n")
        if member % settings["keep_every"] == 0:
            _same(folder / f"restarts/member{member:06d}.bin", history[-1], repeats)
    _same(folder / "history.bin", history[-1], repeats)
    _same(folder / "total.bin", total.field, repeats)
    _require(printed.read_text() == "".join(lines), printed)
    kept = range(0, settings["members"], settings["keep_every"])
    _require(len(list((folder / "restarts").iterdir())) == len(kept), "restarts/")
    _require(not (folder / "restart.tmp").exists(), "restart.tmp")


def check_fields(folder, settings):
    repeats, total, digests = settings["repeats"], _Total(), []
    for member, history in _histories(settings, total):
        digests.append(model.digest(history) * np.uint64(repeats))
        if member % settings["keep_every"] == 0:
            _same(folder / f"kept/member{member:06d}.bin", history[-1], repeats)
    _same(folder / "digests.bin", np.concatenate(digests), 1)
    _same(folder / "total.bin", total.field, repeats)


def lengths(settings):
    """Return each step's seconds, with a row for each member."""
    members, years = np.ogrid[: settings["members"], 1 : settings["years"] + 1]
    return model.step_seconds(settings["step_seconds"], members, years)


def ideal_seconds(steps, slots):
    """As `bench.realistic.ideal`: the faster of program order and longest chain first."""
    rows = steps.tolist()
    return min(_simulate(rows, slots, 0), _simulate(rows, slots, len(rows)))


def _simulate(rows, slots, year_weight):
    ready, running, now = [(member, member, 0) for member in range(len(rows))], [], 0.0
    while ready or running:
        while ready and len(running) < slots:
            _, member, year = heapq.heappop(ready)
            heapq.heappush(running, (now + rows[member][year], member, year + 1))
        now, member, year = heapq.heappop(running)
        if year < len(rows[member]):
            heapq.heappush(ready, (member + year * year_weight, member, year))
    return now


class _Total:
    field = np.zeros(model.PERIOD)

    def add(self, rows):
        self.field = np.vstack([self.field, rows]).cumsum(axis=0)[-1]  # Strictly in order.


def _histories(settings, total):
    """Yield each member, with one period of its field in each year."""
    sum_every = settings["sum_every"]
    for first in range(0, settings["members"], _MEMBERS_AT_ONCE):
        members = np.arange(first, min(first + _MEMBERS_AT_ONCE, settings["members"]))[:, None]
        state, years = model.start(model.forcing(), members), []
        for year in range(1, settings["years"] + 1):
            model.advance(state, members, year)
            years.append(state.copy())
        histories = np.stack(years, axis=1)
        total.add(histories[:, sum_every - 1 :: sum_every].reshape(-1, model.PERIOD))
        yield from enumerate(histories, first)


def _same(path, period, repeats):
    _require(path.read_bytes() == period.tobytes() * repeats, path)


def _require(is_right, what):
    if not is_right:
        raise BenchmarkFailed(f"WRONG ANSWER: {what} is not what a sequential run gives")
