"""A task with no file parameter saves in a thread, which Python joins at exit. The argument `control` joins it."""

import sys
import threading
import time
from pathlib import Path

import tessel


def save(m):
    time.sleep(0.5)
    Path(f"member{m}.txt").write_text("result")


@tessel.task
def member(m, join):
    (saver := threading.Thread(target=save, args=(m,))).start()
    if join:
        saver.join()


member(1, bool(sys.argv[1:]))
