"""A task that reads very many results."""

import itertools
import sys
from types import SimpleNamespace

import numpy as np

from tessel.values import codec
from tessel.worker.arguments import Arguments
from tessel.worker.versions import Loaded, Simple


def lines_run_to_list_inputs(count):
    data = b"".join(codec.encode([np.zeros(2)]))
    versions = SimpleNamespace(borrow=lambda version: Loaded(version, version, data))
    versions.borrow_simple = lambda *_: Simple({}, {})  # As for results that are not simple.
    arguments = Arguments(SimpleNamespace(inputs=range(count)), None, versions, None)
    arguments.decode([[], [], None, [], {}, [], [], None, 0, 0])
    for position in range(count):
        arguments.member(position, 0)
    lines = itertools.count()

    def trace(*_):
        next(lines)
        return trace

    sys.settrace(trace)
    try:
        places = [where for where, _ in arguments.read_objects()]
    finally:
        sys.settrace(None)
    assert places == [0, *(~position for position in range(count))]
    return next(lines)


def test_listing_a_calls_inputs_takes_linear_time():
    assert lines_run_to_list_inputs(2000) < 5 * lines_run_to_list_inputs(500)
