"""Sparing the exit its garbage collections, where they could do nothing that anyone would see.

Python makes four, each over all that the imports have made, and they take most of the exit's time.
But they show only through finalizers, and through what compiled code does to a file that is open.
"""

import gc
import io
import itertools
import os
import socket
import subprocess
import sys
import weakref
from types import FunctionType, GeneratorType
from typing import Any

import tessel
from tessel.client.future import Future
from tessel.values._contents import classes_of
from tessel.values._guard import open_files
from tessel.values.finalizers import flush_files_among
from tessel.values.modules import is_user_file

#: Once these are flushed, the process's end does all that their finalizers would.
_HARMLESS = {
    *(io.FileIO, io.BufferedReader, io.BufferedWriter, io.BufferedRandom, io.TextIOWrapper),
    *(io.BytesIO, io.StringIO, socket.socket, subprocess.Popen, Future),
}
_NUMBAS = "llvmlite.binding.", "numba.core.environment"  # Their finalizers do nothing by now.
_OWN_FOLDER = os.path.dirname(tessel.__file__) + os.sep


def skip_if_idle() -> None:
    """Come after the script's exit handlers."""
    writable = {number: path for path, number in open_files(os.O_WRONLY | os.O_RDWR)}
    if any(map(os.path.isfile, {*writable.values()} - {*map(writable.get, range(3))})):
        return
    objects = gc.get_objects()
    try:
        classes = {*filter(_has_finalizer, classes_of(objects)), weakref.ref}
    except TypeError:  # Some class cannot be hashed.
        return
    found = [*itertools.compress(objects, map(classes.__contains__, map(type, objects)))]
    if not any(map(_may_act, found)):
        flush_files_among(found)
        gc.freeze()


def _has_finalizer(cls: type) -> bool:
    """A compiled class's cannot be seen, but one that matters comes with a `close`."""
    tables = [vars(base) for base in type.__getattribute__(cls, "__mro__")]
    if any("__del__" in table for table in tables):
        return True
    is_compiled = any(not isinstance(e["close"], FunctionType) for e in tables if "close" in e)
    return is_compiled and str(cls.__module__).partition(".")[0] not in sys.stdlib_module_names


def _may_act(item: Any) -> bool:
    if (cls := type(item)) is weakref.ref:
        function = getattr(item.__callback__, "func", item.__callback__)  # It may be a partial.
        return hasattr(function, "__code__") and is_user_file(function.__code__.co_filename)
    if cls is GeneratorType:
        is_in_block = item.gi_suspended and item.gi_code.co_exceptiontable
        return bool(is_in_block) and not item.gi_code.co_filename.startswith(_OWN_FOLDER)
    if (home := str(cls.__module__)).startswith(_NUMBAS):
        return False
    if home.endswith(".resource_tracker") and cls.__name__ == "ResourceTracker":
        return getattr(item, "_pid", True) is not None  # Joblib has one, which it rarely starts.
    return cls not in _HARMLESS and home != "tessel.values.marks"  # A blob.
