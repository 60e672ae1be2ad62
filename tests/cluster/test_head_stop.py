"""A head that is told to stop while it is busy."""

import asyncio
import os
import signal

from tests.cluster.heads import Heads


def test_a_busy_head_stops_quietly(etcd, tmp_path):
    with Heads(tmp_path, 3) as heads:
        commands = heads.start().wait_ready().commands.values()

        async def scenario(client):
            job = await client.open_job("job", "ann", fresh=False)
            for command in commands:
                os.kill(command.pid, signal.SIGTERM)
            asking = []
            while any(command.process.poll() is None for command in commands):
                asking += [asyncio.create_task(client.fence(job)) for _ in range(5)]
                await asyncio.sleep(0.002)
            for task in asking:
                task.cancel()

        heads.run(scenario)
        assert not [command for command in commands if "Traceback" in command.stderr]
