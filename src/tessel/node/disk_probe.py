"""Whether the node's own disk has stalled, which tells a wait for it from one for another."""

import os
import threading
from contextlib import suppress
from pathlib import Path


class DiskProbe:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._thread: threading.Thread | None = None

    def is_stalled(self) -> bool:
        """Whether a small write has been under way since the last look. If not, begin one."""
        if self._thread and self._thread.is_alive():
            return True
        self._thread = threading.Thread(target=self._write, daemon=True)
        with suppress(RuntimeError):  # No thread is to be had.
            self._thread.start()
        return False

    def _write(self) -> None:
        with suppress(OSError):  # An error is an answer too.
            descriptor = os.open(self._folder, os.O_RDONLY)
            try:
                os.utime(descriptor)
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
