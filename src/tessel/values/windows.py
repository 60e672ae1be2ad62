"""Naming a view by where it lies in an array, so that another process can find it in its copy."""

from typing import Any

import numpy as np

from tessel.values.report import View, Window


def window_of(view: Any, array: Any) -> View:
    """Return () unless `view` is a plain view that lies inside a contiguous array."""
    if not (type(view) is np.ndarray and _is_contiguous(array) and view.dtype.kind in "biufc"):
        return ()
    offset = view.ctypes.data - array.ctypes.data
    window = array.shape, array.strides, offset, view.shape, view.strides, view.dtype.str
    return () if through(array, window) is None else window


def through(array: Any, window: Window, *, writeable: bool = True) -> np.ndarray | None:
    """Return None if the array is not laid out as the one that the window was taken from."""
    outer_shape, outer_strides, offset, shape, strides, dtype = window
    if not _is_contiguous(array) or (array.shape, array.strides) != (outer_shape, outer_strides):
        return None
    try:
        view = np.ndarray(shape, dtype, array.ravel("K").view(np.uint8), offset, strides)
    except (TypeError, ValueError):
        return None
    view.flags.writeable &= writeable
    return view


def _is_contiguous(array: Any) -> bool:
    return type(array) is np.ndarray and array.flags.forc and not array.dtype.hasobject
