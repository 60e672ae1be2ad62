"""Tests skip themselves without root or their programs. Under CI, that must not pass."""

import os
import shutil

import pytest

pytestmark = pytest.mark.skipif(not os.environ.get("CI"), reason="only CI has to run them all")

#: From the packages in .ci/run, and from the base system.
PROGRAMS = """etcd ssh sshd slurmctld slurmd sbatch munged ip ss tc nft chromium dot gfortran go cdo
    ncks sqlite3 make mpirun mpicc mpif90 strace setfacl setfattr mkfs.ext4
    cc git unshare nsenter setpriv"""


def test_ci_is_root():
    assert os.geteuid() == 0


def test_ci_has_the_programs_that_tests_need():
    assert [name for name in PROGRAMS.split() if not shutil.which(name)] == []
