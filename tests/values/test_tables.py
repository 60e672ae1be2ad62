"""Tables give the bytes of a plain encoder, whatever has changed since they were made."""

import datetime
import marshal
import os
import subprocess
import sys

import numpy as np
import pytest
import xarray as xr

from tessel.values import codec
from tessel.values.decoder import Decoder
from tessel.values.encoder import Encoder
from tessel.values.members import numbered
from tessel.values.snapshot import Snapshot
from tessel.values.tables import TableEncoder
from tessel.worker.tables import spill_of


def stations():
    return {f"s{i}": (i, i * 0.5, ("land", np.float64(i))) for i in range(500)}


def dataset():
    dates = xr.date_range("1850", periods=100, calendar="noleap", use_cftime=True)
    return xr.Dataset({"t": ("time", np.arange(100.0))}, coords={"time": dates})


def tables_in(*values):
    """Encode often enough to make tables and use them. Return how many were used."""
    for _ in range(3):
        plain, encoder = Encoder(), TableEncoder()
        assert encoder.splice(codec.dumps(encoder.each(values))) == codec.dumps(plain.each(values))
        assert numbered(encoder).keys() == numbered(plain).keys()
        assert len(encoder.objects) == len(plain.objects)
    return len(encoder.tables)


CHANGES = {
    "value": lambda table: table.update(s7=(7, 3.25, ("land", np.float64(7)))),
    "class": lambda table: table.update(s1=(True, 0.5, ("land", np.float64(1)))),
    "sign": lambda table: table.update(s0=(0, -0.0, ("land", np.float64(0)))),
    "order": lambda table: table.update(s3=table.pop("s3")),
    "key": lambda table: table.update(other=table.pop("s499")),
    "mutable": lambda table: table.update(s7=(7, [1])),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_is_seen(change):
    table = stations()
    assert tables_in(table) == 1
    snapshot = Snapshot([table], {})
    assert snapshot.holds()
    CHANGES[change](table)
    assert tables_in(table) == (change != "mutable")
    assert not snapshot.holds()


def test_text_of_another_width_is_seen():
    table = stations() | {"last": ("ab",)}
    assert tables_in(table) == tables_in(table | {"last": ("\u6261",)}) == 1


def test_tables_may_nest_and_recur():
    row = tuple((i, "x" * 80) for i in range(100))
    days = [datetime.date(2000, 1, 1) + datetime.timedelta(i) for i in range(200)]
    rows = [row] * 70
    assert tables_in(rows, days, rows, days[:], row) == 4


def test_model_dates_keep_their_numbers_and_caches():
    data, after = dataset(), [1]
    date = data.time.values[5]
    assert tables_in(data, after, after, date) > 0
    assert tables_in([2], data, date) > 0
    tables_in(date, data)
    assert data.time.values[6].dayofwk >= 0
    assert tables_in(data) > 0
    assert tables_in(list(data.time.values)) == 0


class SpillDecoder(Decoder):
    def __init__(self, data):
        super().__init__([], [])
        self.spill = spill_of(memoryview(data))

    def items(self, items):
        return self.spill.items(items, self)


def test_each_task_gets_its_own_containers():
    shared, table = [1], stations()
    dates = list(dataset().time.values)
    value = [table, list(table), [(i, i) for i in range(100)], dates, shared, shared]
    data, rows = marshal.dumps(Encoder().node(value), 2), []
    for turn in range(5):
        decoder = SpillDecoder(data)
        found = decoder.spill.decode(decoder)
        assert codec.dumps(Encoder().node(found)) == data
        rows.append(found[0]["s1"])
        for part in found[:3]:
            part.clear()
        assert turn < 3 or found[3][0].dayofwk >= 0
    assert rows[2] is rows[1]


SCRIPT = """\
import tessel, xarray as xr
TABLE = {f"s{i}": (i, i * 0.5) for i in range(2000)}
data = xr.Dataset(coords={"time": xr.date_range("1850", periods=200, use_cftime=True)})

@tessel.task
def look(data, i):
    if i == 99:
        TABLE["s1"] = (1, 0.25)
    return TABLE["s7"][0], data.time.values[3].year

results = []
for i in range(24):
    if i == 8:
        TABLE["s7"] = (8, 3.5)
    if i == 16:
        data["time"] = xr.date_range("1900", periods=200, use_cftime=True)
    results.append(look(data, i))
assert tessel.sync(results) == [(7, 1850)] * 8 + [(8, 1850)] * 8 + [(8, 1900)] * 8
print("seen")
look(data, 99)
"""


def test_a_script_and_a_task_that_change_a_table(tmp_path):
    (tmp_path / "main.py").write_text(SCRIPT)
    env = os.environ | {"TESSEL_HOME": str(tmp_path / "home"), "TESSEL_SLOTS": "1"}
    command = [sys.executable, "main.py"]
    run = subprocess.run(command, cwd=tmp_path, env=env, text=True, capture_output=True)
    assert run.stdout == "seen\n"
    assert "the task changed" in run.stderr and "TABLE" in run.stderr
