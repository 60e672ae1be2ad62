"""A copy of the `time` module for Tessel's threads, which the script's patches do not reach."""

import importlib.machinery
import importlib.util
from typing import TYPE_CHECKING

__all__ = ["time"]

if TYPE_CHECKING:
    import time
else:
    time = importlib.util.module_from_spec(importlib.machinery.BuiltinImporter.find_spec("time"))
    time.__spec__.loader.exec_module(time)
