"""Find etcd, or fetch it from conda-forge or Debian into a cache. Run it to print the path."""

import contextlib
import fcntl
import shutil
import subprocess
from pathlib import Path

from tessel.launch.etcd import find_etcd
from tessel.system.errors import ClusterError

CACHE = Path.home() / ".cache" / "tessel-tests"
RECIPES = [  # conda-forge's is too old for `recover --from`.
    ("apt-get", "apt-get download etcd-server && dpkg -x etcd-server*.deb deb", "deb/usr/bin/etcd"),
    ("micromamba", "micromamba create -qy -p ./conda -c conda-forge etcd", "conda/bin/etcd"),
    ("conda", "conda create -qy -p ./conda -c conda-forge etcd", "conda/bin/etcd"),
]


def get_etcd():
    """Return the program's path, or None if there is no way to get it."""
    with contextlib.suppress(ClusterError):
        return find_etcd()
    CACHE.mkdir(parents=True, exist_ok=True)
    with open(CACHE / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        for tool, command, program in RECIPES:
            if not (CACHE / program).exists() and shutil.which(tool):
                subprocess.run(command, shell=True, cwd=CACHE, stdout=subprocess.DEVNULL)
            if (CACHE / program).exists():
                return str(CACHE / program)
    return None


if __name__ == "__main__":
    print(get_etcd() or exit("etcd is not installed, and could not be fetched"))
