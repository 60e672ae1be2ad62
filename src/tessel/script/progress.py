"""Progress on standard error."""

from tessel.script.link import Link
from tessel.script.options import RunOptions


class Progress:
    def __init__(self, link: Link, options: RunOptions, started: float) -> None:
        pass

    def close(self) -> None:
        pass
