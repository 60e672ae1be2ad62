"""A task's many simple inputs are decoded in bulk, and held to the same rules as a few."""

import pytest

from tests.support.scripts import ORACLE, assert_same, write_files

PRELUDE = """
    import numpy as np
    from tessel import ReadWrite, barrier, sync, task

    @task
    def field(number):
        return np.arange(300.0) + number

    fields = [field(number) for number in range(100)]
    barrier()
"""

SOUND = """
    @task
    def mixed(number):
        arrays = [np.full(number, 0.5), np.ones((2, number), "i2"), np.zeros(()), np.ones(5000)]
        return [*arrays, number, None, "text", float(number), {"n": number}][number % 9]

    @task
    def show(values):
        return repr(values)

    @task
    def pick(values):
        return values[70], values[5][10:20]

    @task
    def are_one(values, picked):
        return picked[0] is values[70], np.shares_memory(picked[1], values[5])

    @task
    def same(values):
        return values if values else None

    @task
    def undo(values):
        values[3].flags.writeable = False
        values[3].flags.writeable = True
        values.append(values.pop())

    @task
    def add(total: ReadWrite[np.ndarray], values):
        total += sum(values)

    values = [mixed(number) for number in range(200)]
    for each in values, values[::-1], tuple(values), dict(enumerate(values)), [values, values]:
        print(sync(show(each)))
    numbers = [mixed(7 + 9 * number) for number in range(100)]
    for each in numbers, numbers, numbers[::-1], [*numbers, fields[0]], [*numbers, fields[1]]:
        print(sync(show(each)))
    print(sync(undo(fields)))
    picked = pick(fields)
    print(sync(are_one(fields, picked)))
    add(total := field(-1), fields)
    print(sync(total))
    returned = same(fields)
    picked, fields = sync(picked), sync(fields)
    print(sync(returned) is fields)
    print(picked[0] is fields[70], np.shares_memory(picked[1], fields[5]))
"""


def test_many_inputs_give_the_line_by_line_answer(cluster, tmp_path):
    for name in "plain", "real":
        write_files(tmp_path / name, {"script.py": PRELUDE + SOUND})
    assert_same(ORACLE.run(tmp_path / "plain"), cluster.runner.run(tmp_path / "real"))


@pytest.mark.parametrize(
    ("change", "count"),
    [
        ("values[70][299] += 1", 100),
        ("values[70].shape = 2, 150", 100),
        ("values[70].dtype = np.int64", 100),
        ("values[70] = values[71]", 100),
        ("values.reverse()", 3),
    ],
)
def test_a_change_to_a_list_of_results_is_caught(cluster, tmp_path, change, count):
    source = f"""
    @task
    def spoil(values):
        exec({change!r})

    sync(spoil(fields[:{count}]))
    """
    write_files(tmp_path, {"script.py": PRELUDE + source})
    assert "changed its argument `values`" in cluster.runner.run(tmp_path).stderr


def test_a_sync_of_several_batches_gets_each_value_once_it_is_done(cluster, tmp_path):
    source = """
    import tessel.script.waits

    tessel.script.waits._FETCH_AT_ONCE = 30
    fields += [field(number) for number in range(100, 200)]
    print([each[-1] for each in sync(fields)] == list(range(299, 499)))
    """
    write_files(tmp_path, {"script.py": PRELUDE + source})
    assert cluster.runner.run(tmp_path).stdout == "True\n"
