"""A member outlives a connection that it gave up on, at any step of making it."""

import subprocess
import sys

MEMBER = """
import asyncio, gc, socket, ssl
from tessel.net.loop import run_and_exit

async def turns(count):
    for _ in range(count):
        await asyncio.sleep(0)

async def main():
    loop, door = asyncio.get_running_loop(), socket.create_server(("127.0.0.1", 0))
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    address, accepted = door.getsockname(), []
    for steps in range(12):
        dial = loop.create_task(loop.create_connection(asyncio.Protocol, *address, ssl=tls))
        await turns(1)
        accepted.append(door.accept()[0])
        accepted[-1].shutdown(socket.SHUT_WR)
        await turns(steps)
        dial.cancel()
        await asyncio.gather(dial, return_exceptions=True)
        await turns(10)
    door.close()
    del dial
    await turns(100)
    gc.collect()
    %s

run_and_exit(main())
"""


def status_after(line):
    return subprocess.run([sys.executable, "-c", MEMBER % line], timeout=120).returncode


def test_a_connection_that_was_given_up_is_no_bug():
    assert status_after("pass") == 0


def test_a_task_that_nobody_awaits_still_stops_the_member():
    assert (
        status_after("loop.create_task(asyncio.open_unix_connection('/')); await turns(10)") == 70
    )
