"""Opening a private folder just enough for other accounts to reach their own parts of it."""

import os
import stat
from collections.abc import Collection
from pathlib import Path

from tessel.system.errors import ClusterError


def let_others_pass(folder: Path, ours: Collection[str] = (), public: str = "") -> None:
    """They cannot list it, or read anything in it but `public`.

    If the user may have put files there, `ours` names all that Tessel does.
    """
    mode = stat.S_IMODE(folder.stat().st_mode)
    if mode & stat.S_IXOTH:
        return
    names = sorted(name for name in os.listdir(folder) if not name.startswith(".nfs"))
    for name in (name for name in names if ours and name not in ours):
        raise ClusterError(
            f"other accounts must pass through {folder}, and could then reach {name!r}, which"
            f" Tessel did not make. Move that away, or run `chmod go+x {folder}`"
        )
    for entry in (folder / name for name in names if name != public):
        if (own := entry.stat().st_mode) & 0o066:  # A copy may have lost its modes.
            entry.chmod(own & 0o700)
    folder.chmod(mode & ~0o066 | stat.S_IXGRP | stat.S_IXOTH)
