"""Tasks that the runtime itself submits."""

from typing import Any

from tessel.values.recorder import replay

__all__ = ["identity", "replay"]


def identity(value: Any) -> Any:
    return value
