"""Which calls of a compiled model stay in the script, and that the others run in workers."""

import os

import pytest

from tests.support.models import build_with_f2py
from tests.support.scripts import ORACLE, PYTHON, SCRIPT, write_files

FORTRAN = """
module physics
  real(8) :: co2 = 280, work(100000)
contains
  subroutine init(value)
    real(8), intent(in) :: value
    co2 = value
  end subroutine
  real(8) function run(member)
    work = co2 + member
    run = work(7)
  end function
  real(8) function twice(x)
    real(8), intent(in) :: x
    twice = 2 * x
  end function
end module
"""
START = """
import os
from model import physics
{before}
from tessel import sync, task
SCRIPT = os.getpid()
@task
def run(member, co2=None):
    if co2:
        physics.init(co2)
    return physics.run(member), os.getpid() == SCRIPT
@task
def post(pair):
    return physics.twice(pair[0]), os.getpid() == SCRIPT
{body}
print([value for value, _ in sync(results)])
print({{is_home for _, is_home in results}})
"""
#: What comes before Tessel's import, what comes after, and whether the calls stay in the script.
SCRIPTS = {
    "tasks-set-it-up": ("", "results = [post(run(n, 280.0 * n + 1)) for n in range(8)]", False),
    "script-calls-a-pure-routine": ("", "physics.twice(2); results = [run(1), run(2)]", False),
    "script-assigns-a-variable": ("", "physics.co2 = 560; results = [run(1), run(2)]", False),
    "script-sets-it-up": ("", "physics.init(560); results = [run(1), run(2)]", True),
    "set-up-before-the-import": ("physics.init(560)", "results = [run(1), run(2)]", True),
    "a-task-sets-it-up": (
        "",
        "@task\ndef prepare():\n    physics.init(560)\nprepare()\nresults = [run(1), run(2)]",
        True,
    ),
}


@pytest.fixture(scope="module")
def module(tmp_path_factory):
    return build_with_f2py(tmp_path_factory.mktemp("f2py"), "model", FORTRAN)


@pytest.mark.parametrize("name", SCRIPTS)
def test_calls_of_a_fortran_module(name, module, cluster, tmp_path):
    before, body, is_home = SCRIPTS[name]
    write_files(tmp_path, {SCRIPT: START.format(before=before, body=body), "model.so": module})
    values = ORACLE.run(tmp_path).stdout.splitlines()[0]
    outcome = PYTHON.run(tmp_path, env={"TESSEL_CLUSTER": os.fspath(cluster.folder)})
    assert outcome.stdout.splitlines() == [values, str({is_home})], str(outcome)
