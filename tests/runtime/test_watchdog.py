"""The thread that cuts a long unit short."""

import subprocess
import sys

CANCELLED = """
from unittest import mock
from tessel.worker import process

worker, unit = mock.Mock(), mock.MagicMock(began=0.0, current=0)
worker._channel.send.side_effect = BrokenPipeError
unit.body.seconds, unit.body.separable.return_value = 0.0, 0
unit.outputs.take.return_value = [], []
process._finished = mock.Mock()
process.Worker._look_at(worker, unit)
print(worker._channel.send.called)
"""


def test_it_says_nothing_if_the_node_has_just_cancelled_the_unit():
    ended = subprocess.run([sys.executable, "-c", CANCELLED], capture_output=True, text=True)
    assert (ended.stdout, ended.stderr) == ("True\n", "")
