"""Resource limits. Import it before the script's first line, to know which the script changes.

The stack's always travels, since models need it raised and people do that in the shell. Others
that the script only inherited may be its machine's rule, such as a login node's limit on memory.
"""

import resource
from typing import Any

from tessel.ambient.tables import Table

_KINDS = sorted({value for name, value in vars(resource).items() if name.startswith("RLIMIT_")})
_inherited = {kind: resource.getrlimit(kind)[0] for kind in _KINDS}


def _read(_: Any) -> dict[int, int | None]:
    """None stands for the limit that a process inherited."""
    now = {kind: resource.getrlimit(kind)[0] for kind in _KINDS}
    return {
        kind: None if soft == _inherited[kind] and kind != resource.RLIMIT_STACK else soft
        for kind, soft in now.items()
    }


def _write(_: Any, kind: int, wanted: int | None) -> None:
    """A node's hard limit stands. Lowering one could not be undone, so the script's stays there."""
    soft, hard = resource.getrlimit(kind)
    wanted = _inherited[kind] if wanted is None else wanted
    if hard != resource.RLIM_INFINITY and not 0 <= wanted <= hard:
        wanted = hard
    if wanted != soft:
        resource.setrlimit(kind, (wanted, hard))


TABLE = Table("resource", _read, _write)
