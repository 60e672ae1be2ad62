"""What a worker does with the outputs that it holds as objects."""

import threading
from types import SimpleNamespace

import pytest

from tessel.protocol.work import Call
from tessel.values import codec
from tessel.values.errors import CannotTravel
from tessel.worker.versions import Versions


def test_unit_cut_short_leaves_an_error_for_the_reader_of_an_unsendable_output():
    stored, versions = {}, Versions()
    calls = [Call(0, 1, 1, b"", []), Call(0, 3, 1, b"", [2])]
    versions.begin(calls, {2}, None, SimpleNamespace(add=stored.__setitem__))
    assert versions.hand_on(2, [threading.Lock()])
    versions.end()
    with pytest.raises(CannotTravel, match=r"another task's output.*lock"):
        codec.decode(b"".join(stored[2]))
