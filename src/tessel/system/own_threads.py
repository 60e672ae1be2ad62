"""A script that waits for all of its threads must not find Tessel's among them."""

import functools
import sys
import threading


def hide() -> None:
    everyone = threading.enumerate

    @functools.wraps(everyone)
    def visible() -> list[threading.Thread]:
        if str(sys._getframe(1).f_globals.get("__name__")).startswith("tessel."):
            return everyone()
        return scripts()

    def scripts() -> list[threading.Thread]:
        return [each for each in everyone() if each.name.partition("-")[0] != "tessel"]

    threading.enumerate = visible
    threading.active_count = functools.wraps(threading.active_count)(lambda: len(scripts()))
