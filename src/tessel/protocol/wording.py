"""Figures and users' text, for people to read."""

TO_MEND = ". Waiting will not mend that: "  #: Comes between a fault and its fix.


def format_duration(seconds: float) -> str:
    """Return a time such as "4.2 s", "3 min 20 s" or "5 h 7 min"."""
    if seconds < 10:
        return f"{seconds:.1f} s"
    minutes, rest = divmod(round(seconds), 60)
    if minutes >= 60:
        return f"{minutes // 60} h {minutes % 60} min"
    return f"{minutes} min {rest} s" if minutes else f"{rest} s"


def format_rate(per_second: float) -> str:
    """Return a rate such as "1,200/s", "3.5/min" or "12/h"."""
    for unit, factor in ("s", 1), ("min", 60), ("h", 3600):  # noqa: B007 (the last one stands)
        if (rate := per_second * factor) >= 1:
            break
    return f"{rate:,.0f}/{unit}" if rate >= 10 else f"{rate:.1f}/{unit}"


def plural(count: int, noun: str) -> str:
    """Return a count such as "1 node" or "1,200 nodes"."""
    return f"{count:,} {noun}{'s' * (count != 1)}"


def some_of(names: list[str], most: int = 10) -> str:
    """Return a list such as "a, b and 98 more"."""
    return ", ".join(names[:most]) + (f" and {len(names) - most:,} more" if names[most:] else "")


def last_lines(text: bytes, most: int) -> bytes:
    """Return the whole lines in so many bytes at the end of a text, and mark any cut."""
    if len(text) <= most:
        return text
    return b"...\n" + (text[-most:].partition(b"\n")[2] or text[-most:])


def as_text(name: str) -> str:
    """Spell out the bytes of a name that are not UTF-8, so that a message can carry it."""
    return name.encode(errors="backslashreplace").decode()


def harmless(text: str) -> str:
    """Return text that may come from a user in a form that cannot steer the terminal."""
    return text if text.isprintable() else repr(text)
