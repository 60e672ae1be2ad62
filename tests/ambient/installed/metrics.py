"""A made-up library whose writer has a thread, which an exit handler drains."""

import atexit
import threading
from pathlib import Path


class Writer:
    def __init__(self, path):
        self.rows, self._path, self._closed = [], Path(path), threading.Event()
        self._thread = threading.Thread(target=self._flush, daemon=True)
        self._thread.start()
        atexit.register(self.close)

    def _flush(self):
        self._closed.wait()
        self._path.write_text("".join(self.rows))

    def close(self):
        self._closed.set()
        self._thread.join()


class Table:
    """It has no thread."""

    def __init__(self, path):
        self.rows, self._path = [], path
        atexit.register(self.close)

    def close(self):
        Path(self._path).write_text("".join(self.rows))


class Drain(threading.Thread):
    def __init__(self, path):
        super().__init__(daemon=True)
        self._path, self._closed = Path(path), threading.Event()
        self.start()
        atexit.register(self.close)

    def run(self):
        self._closed.wait()
        self._path.touch()

    def close(self):
        self._closed.set()
        self.join()
