"""A few seeds of `generator`, among them those that have found bugs."""

import pytest

from tests.resume.generator.scripts import make_plan
from tests.resume.generator.trials import Trial


@pytest.mark.parametrize("seed", [*range(10, 16), 34, 36, 10320, 31041])
def test_a_random_script_resumes(seed, cluster, tmp_path):
    verdict = Trial(make_plan(seed), tmp_path.resolve(), cluster).run()
    assert verdict.word == "right", verdict.detail
