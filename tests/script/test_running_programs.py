"""Finding the programs that a script has left running, among all of the machine's processes."""

import sys
import textwrap

import pytest

from tests.support.commands import Command

SOURCE = """
    import os, subprocess, sys, threading, time
    from tessel.paths.programs import Programs
    from tessel.system import newborn
    if sys.argv[2] == "uncounted":
        newborn.now = lambda: None
    time.sleep(0.1)  # What starts with the script is taken for its pipeline.
    programs = Programs()
    assert not programs.find()
    threading.Thread(target=time.sleep, args=(1000,), daemon=True).start()
    reading, writing = os.pipe()
    def start(command, **how):
        return subprocess.Popen(f"exec 3<&0; {command}", shell=True, stdin=reading, **how)
    exec(sys.argv[1])
    while not (found := programs.find()) or {each.name() for each in found} != {"cat"}:
        time.sleep(0.01)
    assert len(found) == 1 and programs.are_running()
    os.close(writing)
    while programs.are_running():
        time.sleep(0.01)
    assert not programs.has_survivors()
"""
WAYS = {
    "child": "programs.saw_start(); start('exec cat')",
    "orphan": "programs.saw_start(); start('cat <&3 &').wait()",
    "daemon": "programs.saw_start(); start('cat <&3 &', start_new_session=True).wait()",
    "unseen-child-in-a-session": "start('exec cat', start_new_session=True)",
}


@pytest.mark.parametrize("ids", ["counted", "uncounted"])
@pytest.mark.parametrize("way", WAYS)
def test_a_program_is_found_while_it_runs(way, ids):
    with Command([sys.executable, "-c", textwrap.dedent(SOURCE), WAYS[way], ids]) as script:
        assert script.wait() == 0, str(script)


RELAYED = """
    from tessel.paths.programs import Programs
    from tessel.undo.programs.streams import Relay
    (programs := Programs()).saw_start()
    relay = Relay()
    assert programs.find() and not programs.are_running()
"""


def test_the_relay_of_programs_output_is_no_program():
    """A resume that replays its programs has no relay, and must treat its paths in the same way."""
    with Command([sys.executable, "-c", textwrap.dedent(RELAYED)]) as script:
        assert script.wait() == 0, str(script)
