"""A public set that none of the library's own code changes."""

NAMES = {"Rhine"}


def known():
    return sorted(NAMES)
