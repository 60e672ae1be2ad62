"""A folder on another file system than TESSEL_HOME, as a shared one would be."""

import contextlib
import shutil
import tempfile
from pathlib import Path

from tests.support.stores import stores_of


@contextlib.contextmanager
def shared_folder():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        try:
            yield Path(folder)
        finally:
            for store in stores_of(folder):
                shutil.rmtree(store, ignore_errors=True)
