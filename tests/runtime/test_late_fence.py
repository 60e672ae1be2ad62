"""A thread of the script may ask if the run still owns the job just as the run finishes it."""

import asyncio
from unittest import mock

import pytest

from tessel.master.__main__ import MasterProcess
from tessel.protocol import script
from tessel.protocol.heads import Fenced


@pytest.mark.parametrize("is_finishing", [False, True])
def test_a_refusal_stops_only_a_run_that_is_not_finishing(is_finishing, tmp_path):
    async def told():
        process, before = MasterProcess(tmp_path), asyncio.all_tasks()
        process._master = process._script = process._dialer = process._job = mock.MagicMock()
        process._heads = mock.Mock(fence=mock.AsyncMock(side_effect=Fenced("it has finished")))
        process._stopped = is_finishing
        process._on_script(script.Fence(1))
        await asyncio.wait(asyncio.all_tasks() - before)
        return [type(call.args[0]) for call in process._script.send.call_args_list]

    assert asyncio.run(told()) == ([] if is_finishing else [script.Stopped])
