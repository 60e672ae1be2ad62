"""The tripwire's answers reach Python however full its queue of pending calls is."""

import subprocess
import sys

SCRIPT = """
import ctypes, functools, mmap, operator, time
from tessel.script.residue import _tripwire
page, api = mmap.mmap(-1, mmap.PAGESIZE), ctypes.pythonapi
start = ctypes.addressof(ctypes.c_char.from_buffer(page))
span = bytes((ctypes.c_size_t * 2)(start, start + mmap.PAGESIZE))
_tripwire.arm(0, 0, 0, print)
fill = functools.partial(api.Py_AddPendingCall, ctypes.CDLL(None).sched_yield, None)
# None of it is bytecode, which would empty the queue.
answers = filter(KeyError.__instancecheck__, map(operator.call, [*[fill] * 999, KeyError]))
_tripwire.hide(span, span, functools.partial(next, answers))
try:
    page[0]
    for _ in range(2000):
        time.sleep(0.01)
except KeyError:
    print("refused")
_tripwire.disarm()
"""


def test_a_refusal_outlasts_a_full_queue():
    assert subprocess.check_output([sys.executable, "-c", SCRIPT]) == b"refused\n"
