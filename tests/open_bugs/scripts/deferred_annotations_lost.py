"""Needs Python 3.14. A task lists a class's settings, one of whose types is imported only for type checkers."""

import sys
from typing import TYPE_CHECKING

import annotationlib

import tessel

if TYPE_CHECKING or sys.argv[1:]:  # The argument `control` imports it.
    from pathlib import Path


class Settings:
    steps: int = 10
    folder: Path | None = None


@tessel.task
def names():
    return list(annotationlib.get_annotations(Settings, format=annotationlib.Format.FORWARDREF))


print(names())
