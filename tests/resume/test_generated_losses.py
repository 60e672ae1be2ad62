"""A few seeds of `generator.losses`. Release 0.4.0 fails the first four."""

import subprocess

import pytest

from tests.resume.generator.histories import make_history
from tests.resume.generator.losses import LossTrial


@pytest.mark.parametrize("seed", [107, 111, 120, 128, 112, 122, 124, 129])
def test_no_bytes_vanish_in_a_random_history(seed, cluster, tmp_path):
    history = make_history(seed)
    if history.fills_disk and subprocess.run(["unshare", "-m", "true"]).returncode:
        pytest.skip("It needs the right to mount.")
    verdict = LossTrial(history, tmp_path.resolve(), cluster).run()
    assert verdict.word == "right", verdict.detail
