"""A line whose calls run inline, while slots are idle, is named once."""

import re

from tests.support.scripts import SCRIPT, assert_same, run_with_oracle

INLINE = """
    import time
    from tessel import WriteFile, sync, task

    @task
    def member(number, log: WriteFile):
        time.sleep(0.35)
        open(log, "w").close()

    @task
    def ensemble():
        logs = ["a", "b", "c"]
        for number in range(3):
            member(number, logs[number])
        return logs

    print(sync(ensemble()), sync(ensemble()))
"""


def test_the_line_is_named_once_with_its_cost(cluster, tmp_path):
    expected, actual = run_with_oracle(cluster.runner, tmp_path, {SCRIPT: INLINE})
    assert_same(expected, actual)
    notice = (
        r"script.py, line 13: 3 calls of member ran inline, one after another. That took [\d.]+ s"
    )
    assert len(re.findall(notice, actual.stderr)) == 1, actual.stderr
    assert "They use files" in actual.stderr
