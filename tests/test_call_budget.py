"""What a task costs cannot creep up unseen. `bench/calls/count.py` says what is counted."""

import json
import os
import shutil
import sys

import pytest

from bench.calls import count


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="the budget counts Python 3.11's frames")
@pytest.mark.skipif(not all(map(shutil.which, ["cc", "strace"])), reason="it needs cc and strace")
@pytest.mark.skipif(os.geteuid() != 0, reason="only root is sure to be allowed to trace the script")
@pytest.mark.parametrize("case", json.loads(count.BUDGET.read_text()))
def test_a_task_stays_within_its_budget(case):
    found = count.totals(shares := count.measure(case))
    assert found["submit"] and found["syscalls"] and found["looks"]
    assert not (over := count.over_budget(case, found)), (
        f"{found}. Compare `python -m bench.calls.count --list {over[0]} {case}` with the last good"
        f" commit. If the cost is needed, add --save.\n{shares[over[0]].most_common(60)}"
    )
