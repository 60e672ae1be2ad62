"""A worker's collector may not run for hundreds of tasks, each with a large operand."""

import gc
import operator
import weakref

import numpy as np

from tessel.values import recorder


def test_an_operand_is_freed_with_its_handle():
    total, field = recorder.start(), np.ones(1000)
    watched = weakref.ref(field)
    gc.disable()
    try:
        operator.iadd(total, field)
        recorder.finish(total)
        del total, field
        assert watched() is None
    finally:
        gc.enable()
