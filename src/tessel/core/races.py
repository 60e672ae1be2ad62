"""Passes the master's news on to `laggards`."""

from tessel.core.laggards import Laggards


class Races:
    raced = 0

    def __init__(
        self, _: object, __: object, ___: object, laggards: Laggards, *rest: object
    ) -> None:
        self.laggards, self.on_ran = laggards, laggards.on_ran

    def advance(self, *_: object) -> None:
        pass

    on_running = on_returned = advance
