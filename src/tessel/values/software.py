"""The folders that hold no data of the user's: installed software, settings and caches."""

import os
import site
import sys
from pathlib import Path

from tessel.values.modules import library_folders

_SYSTEM = """/bin /dev /etc /lib /lib32 /lib64 /proc /run /sbin /sys /usr/bin /usr/include /usr/lib
    /usr/lib32 /usr/lib64 /usr/libexec /usr/local /usr/sbin /usr/share /var/cache /var/lib
    /var/run /var/spool""".split()  # noqa: SIM905  (Some sites keep users' data in /usr.)
_IN_PREFIX = "bin", "conda-meta", "etc", "include", "lib", "lib64", "libexec", "share", "pyvenv.cfg"
_CACHES = {
    "TESSEL_HOME": "~/.cache/tessel",
    "XDG_CACHE_HOME": "~/.cache",
    "XDG_CONFIG_HOME": "~/.config",
    "XDG_DATA_HOME": "~/.local/share",
    "MPLCONFIGDIR": "~/.matplotlib",
    "NUMBA_CACHE_DIR": "~/.numba",
    "CUDA_CACHE_PATH": "~/.nv",
    "IPYTHONDIR": "~/.ipython",
}


def installed_folders() -> list[str]:
    prefixes = {sys.prefix, sys.base_prefix, site.getuserbase()}
    installed = [f"{prefix}/{name}" for prefix in prefixes for name in _IN_PREFIX]
    installed += [folder for folder in library_folders() if folder.endswith("-packages")]
    return [*installed, str(Path(__file__).parents[1]), *_SYSTEM]


def cache_folders() -> list[str]:
    return [os.environ.get(name) or os.path.expanduser(usual) for name, usual in _CACHES.items()]
