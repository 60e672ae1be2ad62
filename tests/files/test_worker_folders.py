"""The node makes a worker's folders, since only it can wait for room."""

import subprocess
import sys
from unittest.mock import Mock

import pytest

from tessel.node.workers import WorkerPool

START_ON_A_FULL_DISK = """
import errno, os, pathlib, sys
from tessel.worker.files.sandbox import Sandbox

def mkdir(path, *rest):
    raise OSError(errno.EEXIST if os.path.exists(path) else errno.ENOSPC, "", path)

os.mkdir = mkdir
Sandbox(pathlib.Path(sys.argv[1]))
"""


def test_a_worker_starts_on_a_disk_that_has_just_filled(tmp_path):
    pool = Mock(_folder=tmp_path, _numbers=iter([0]), _pipes=[None])
    pool._order.side_effect = InterruptedError  # The node has done its part by then.
    with pytest.raises(InterruptedError):
        WorkerPool._fork(pool, None, None)
    for socket in pool._order.call_args.args[1:]:
        socket.close()
    subprocess.run([sys.executable, "-c", START_ON_A_FULL_DISK, tmp_path / "0"], check=True)
