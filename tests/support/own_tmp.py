"""A `/tmp` for each of pytest's workers, so that no job sees other tests' files come and go.

Setting TMPDIR would not do: tasks use a named temporary folder unwatched, but `/tmp` is watched,
and that is what most users have. So this takes a mount namespace, which only root may make.
"""

import ctypes
import os
import subprocess
import sys
from pathlib import Path

_CLONE_NEWNS = 0x20000
_TMP = Path("/tmp")


def enter(base):
    """Give this process an empty `/tmp`. Others find it beside `base`, the worker's folder."""
    if not base.is_relative_to(_TMP) or ctypes.CDLL(None).unshare(_CLONE_NEWNS):
        return
    _mount("--make-rprivate", "/")
    (own := base.with_name(f"{base.name}-tmp")).mkdir()
    own.chmod(0o1777)
    (own / base.parent.relative_to(_TMP)).mkdir(parents=True, mode=0o700)
    needed = {Path(path).resolve() for path in (__file__, os.getcwd(), sys.prefix, sys.base_prefix)}
    for name in {path.parts[2] for path in needed if _TMP in path.parents}:
        (own / name).mkdir(exist_ok=True)
        _mount("--rbind", _TMP / name, own / name)
    _mount("--rbind", own, _TMP)


def _mount(*words):
    subprocess.run(["mount", *words], check=True)
