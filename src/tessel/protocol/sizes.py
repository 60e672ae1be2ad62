"""Sizes as people write them."""

import re

MAX_SLOTS = 4096  #: Of one node.
_SIZE = re.compile(r"(\d+(?:\.\d*)?|\.\d+)\s*(?:([kmgtp])(i?))?b?", re.IGNORECASE)
_PREFIXES = "kmgtp"


def parse_size(size: str | int | float) -> int:
    """Return the bytes in a size such as "64MB" (powers of 1000), "2 GiB" (of 1024) or 4096."""
    match = _SIZE.fullmatch(size.strip() if isinstance(size, str) else f"{size:f}")
    if match is None:
        raise ValueError(f"{size!r} is not a size; write one such as '64MB', '8GB' or '2GiB'")
    number, prefix, binary = match.groups()
    power = _PREFIXES.index(prefix.lower()) + 1 if prefix else 0
    unit: int = (1024 if binary else 1000) ** power
    return round(float(number) * unit)


def format_size(size: int) -> str:
    """Return a size for people to read, such as "1.5 GB"."""
    power = min((len(str(size)) - 1) // 3, len(_PREFIXES))
    return f"{size / 1000**power:.1f} {'kMGTP'[power - 1]}B" if power else f"{size} B"
