"""The kind of this machine's processor."""

import itertools
import re

#: Those by which math libraries choose their routines.
_FEATURES = re.compile(
    r"\b(?:(?:avx|amx|fma|asimd|sve)\w*|sse4_2|GenuineIntel|AuthenticAMD|(?<=CPU part\t: )\w+)\b"
)


def kind() -> str:
    """Return words that are the same on machines that compute the same floats."""
    with open("/proc/cpuinfo", encoding="utf-8") as file:
        first_core = "".join(itertools.takewhile(str.strip, file))
    return " ".join(sorted(set(_FEATURES.findall(first_core))))
