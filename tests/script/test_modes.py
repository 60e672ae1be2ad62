"""How annotations become access modes."""

import typing
from typing import Annotated, Literal, Optional

import pytest

from tessel.usercode.modes import (
    Accumulate,
    Mode,
    Parameters,
    Read,
    ReadFile,
    ReadWrite,
    Write,
    WriteFile,
)

State = ReadWrite[dict]


def uses_of(annotation):
    def function(x): ...

    function.__annotations__ = {"x": annotation}
    shape = Parameters(function).shape(1, ())
    return [(use.key, use.mode, use.depth) for use in shape.objects + shape.paths]


@pytest.mark.parametrize(
    ("annotation", "mode", "depth"),
    [
        (ReadWrite, Mode.READ_WRITE, 0),
        (Write[list], Mode.WRITE, 0),
        (WriteFile | None, Mode.WRITE_FILE, 0),
        (Optional[Accumulate[list]], Mode.ACCUMULATE, 0),  # noqa: UP045
        (Annotated[ReadWrite[list], "units"], Mode.READ_WRITE, 0),
        (dict[str, ReadWrite[list]], Mode.READ_WRITE, 1),
        (list[tuple[ReadFile, ...]], Mode.READ_FILE, 2),
        (typing.Sequence["ReadFile"], Mode.READ_FILE, 1),
        ("State", Mode.READ_WRITE, 0),
        ("ReadWrite[only.for_type_checkers[3]] | None", Mode.READ_WRITE, 0),
        ("list[not_imported.ReadWriteDir]", Mode.READ_WRITE_DIR, 1),
        ("typing.Optional['Write[Unknown]']", Mode.WRITE, 0),
    ],
)
def test_mode_is_found(annotation, mode, depth):
    assert uses_of(annotation) == [(0, mode, depth)]


@pytest.mark.parametrize(
    "annotation",
    [int, Read[list], "the depth, in metres", Literal["WriteFile"], "Literal['Write']"],
)
def test_other_annotations_only_read(annotation):
    assert uses_of(annotation) == []


def test_items_of_a_tuple_have_their_own_modes():
    found = uses_of(tuple[ReadFile, str, WriteFile])
    assert found == [("0[0]", Mode.READ_FILE, 0), ("0[2]", Mode.WRITE_FILE, 0)]


@pytest.mark.parametrize("annotation", [ReadFile | WriteFile, list[tuple[ReadFile, WriteFile]]])
def test_mixed_modes_are_refused(annotation):
    with pytest.raises(TypeError, match="parameter 'x' of function: it mixes access modes"):
        uses_of(annotation)


def test_defaults_with_a_mode_are_passed():
    def function(
        a=1, b: WriteFile = "b", /, *rest: ReadFile, c: WriteFile = "c", **more: Write
    ): ...

    shape = Parameters(function).shape(0, ("d",))
    assert shape.gather(shape.spread((), {"d": []})) == ((1, "b"), {"c": "c", "d": []})
    assert [use.key for use in shape.paths + shape.objects] == [1, "c", "d"]
