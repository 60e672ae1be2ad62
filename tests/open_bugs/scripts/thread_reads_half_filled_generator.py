#: Wrong answers
#: A thread can find a library's compiled object, such as a random generator, out of date while another thread's sync fills it. Call
#: `tessel.sync` on it before the threads use it.
#: Shows: another stdout: exit status 0
"""The filling pauses, as a key is made again, until the reader has drawn or is waiting."""

import sys
import threading

import numpy as np

from tessel import ReadWrite, sync, task


class Key:
    def __hash__(self):
        for pause in getattr(sys, "pauses", ()):
            pause()
        return 0


@task
def draw(parts: ReadWrite[list]):
    parts[1].random()


def read():
    filling.wait()
    sys.setprofile(lambda frame, *_: frame.f_code.co_name == "release" and asked.set())
    draws.append(generator.random())
    asked.set()


generator, draws = np.random.default_rng(0), []
filling, asked = threading.Event(), threading.Event()
draw(parts := [frozenset([Key()]), generator])
(reader := threading.Thread(target=read)).start()
vars(sys)["pauses"] = filling.set, asked.wait
sync(parts)
filling.set()
reader.join()
print(draws)
