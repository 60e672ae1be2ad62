"""A unit's modest outputs share extents, and every reader still finds its own bytes."""

import random

import pytest

from tessel.node.sharing import share_extents
from tessel.protocol.work import SMALL_BYTES, Body, Finished, Outcome, Part
from tessel.store.layout import ALIGNMENT, SHARED_BYTES, SHARED_EXTENT_BYTES
from tessel.store.parts import checksum
from tessel.worker.storage import CorruptInput, Inputs, Outputs
from tests.support.scripts import ORACLE, assert_same, write_files


def finished_with(sizes, folder, reports=()):
    luck, outputs = random.Random(0), Outputs(str(folder))
    values = {version: luck.randbytes(size) for version, size in enumerate(sizes, 1)}
    for version, data in values.items():
        outputs.add(version, [data])
    stored, parts = outputs.take()
    return Finished(Outcome(1, False, 0, stored, [0.0], 0.0, list(reports)), parts), values


def inputs_of(finished, folder):
    extents = []
    for index, part in enumerate(finished.parts):
        assert part == Part(len(part.data), checksum(part.data), part.data)
        (path := folder / str(index)).write_bytes(b"before" + part.data)
        extents.append((str(path), len(b"before")))
    places = {entry[0]: entry[1:] for entry in finished.outcome.stored}
    return Inputs(Body([], [], {}, places, 0.0), extents)


def test_every_version_keeps_its_bytes_in_any_order_of_reading(tmp_path):
    edges = [9, SMALL_BYTES, SMALL_BYTES + 1, SHARED_BYTES, SHARED_BYTES + 1]
    finished, values = finished_with([2000, 3001] * 100 + edges + [*range(4000, 4020)], tmp_path)
    share_extents(finished)
    assert len(finished.parts) == 1 + 1 + 2 + 3 + 1
    assert max(part.size for part in finished.parts) <= SHARED_EXTENT_BYTES
    assert all(start % ALIGNMENT == 0 for _, part, start, *_ in finished.outcome.stored if part)
    inputs, by_part = inputs_of(finished, tmp_path), sorted(finished.outcome.stored, key=_place)
    modest = {version: data for version, data in values.items() if len(data) <= SHARED_BYTES}
    assert dict(inputs.read_modest([*values, 10**6])) == modest
    for version in *values, *(entry[0] for entry in by_part):
        data = inputs.read(version)
        assert data == values[version]
        if len(data) > SMALL_BYTES:
            data[0] ^= 1  # A task may write to its own copy.


def _place(entry):
    return entry[1:3]


def test_damage_to_a_shared_extent_is_noticed(tmp_path):
    finished, _ = finished_with([2000] * 10, tmp_path)
    share_extents(finished)
    inputs = inputs_of(finished, tmp_path)
    data = bytearray((tmp_path / "1").read_bytes())
    data[5000] ^= 1
    (tmp_path / "1").write_bytes(data)
    inputs.read(1), inputs.read(2)
    with pytest.raises(CorruptInput):
        inputs.read(3)
    with pytest.raises(CorruptInput):
        list(inputs.read_modest([1, 2, 3]))


@pytest.mark.parametrize(("count", "reports"), [(7, ()), (20, range(1, 15))])
def test_a_few_outputs_and_all_reports_keep_their_own_extents(tmp_path, count, reports):
    finished, _ = finished_with([2000] * count, tmp_path, reports)
    share_extents(finished)
    assert len(finished.parts) == 1 + count


SCRIPT = """
    import hashlib
    from pathlib import Path
    import numpy as np
    from tessel import WriteFile, barrier, sync, task

    @task
    def summary(number):
        return number.to_bytes(8) * 250 if number % 2 else np.arange(300.0) + number

    @task
    def table(number, path: WriteFile):
        Path(path).write_text(f"{number:8}" * 300)

    @task
    def digest(summaries):
        return hashlib.sha1(b"".join(map(bytes, summaries))).hexdigest()

    results = [summary(number) for number in range(3000)]
    for number in range(300):
        table(number, f"{number}.txt")
    barrier()
    print(sync(digest(results)), sync(digest(results[::-7])), bytes(sync(results[1501]))[:8])
    results = sync(results)
    results[0] += 1
    print(hashlib.sha1(b"".join(map(bytes, results))).hexdigest())
"""


def test_many_modest_results_reach_the_script_a_task_and_the_disk(cluster, tmp_path):
    for name in "plain", "real":
        write_files(tmp_path / name, {"script.py": SCRIPT})
    assert_same(ORACLE.run(tmp_path / "plain"), cluster.runner.run(tmp_path / "real"))
