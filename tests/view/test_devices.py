"""A task's private folders may be on another file system than the script's."""

import os
import tempfile

import pytest

from tests.view.test_footprint import run


def test_a_new_folder_is_on_its_parents_device(tmp_path):
    code = """
        os.makedirs('run/out')
        assert os.stat('run/out').st_dev == os.stat('.').st_dev
        assert sh('find . -xdev -name out') == './run/out\\n'
    """
    with tempfile.TemporaryDirectory(dir="/dev/shm") as local:
        if os.stat(local).st_dev == tmp_path.stat().st_dev:
            pytest.skip("this needs two file systems")
        run(tmp_path, code, local)
