"""A worker's watchdog costs nothing while a long task runs."""

import threading
import time
from types import SimpleNamespace
from unittest import mock

import pytest

from tessel.worker.process import Worker


def test_it_sleeps_until_its_unit_is_overdue():
    worker = Worker.__new__(Worker)
    worker._lock, worker._busy = threading.Lock(), mock.Mock()
    unit = SimpleNamespace(cut=False, began=time.monotonic(), body=SimpleNamespace(seconds=3000))
    worker._watched, worker._busy.wait.side_effect = unit, [True, InterruptedError]
    with pytest.raises(InterruptedError):
        worker._watch()
    first, second = (call.args[0] for call in worker._busy.wait.call_args_list)
    assert first is None and 1000 < second < 3000
    worker._busy.set.assert_not_called()
