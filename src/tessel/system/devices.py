"""A machine's GPUs, by the names that their runtime's variable takes."""

import functools
import os
import re
import subprocess
from collections.abc import Mapping

#: Each narrows what those after it leave, so only the first that is set may be changed.
_VARIABLES = (
    "HIP_VISIBLE_DEVICES",
    "CUDA_VISIBLE_DEVICES",
    "ROCR_VISIBLE_DEVICES",
    "ZE_AFFINITY_MASK",
)
_NONE = "", "-1", "NoDevFiles"  # The last is Slurm's.
_DRIVERS = "/dev/nvidiactl", "/dev/kfd"  # Those whose runtimes read CUDA's variable.
_LISTING_SECONDS = 60


def usable(environment: Mapping[str, str]) -> list[str]:
    """Return those that a process with this environment may use."""
    if (text := environment.get(_variable(environment))) is not None:
        return [*dict.fromkeys(n for n in map(str.strip, text.split(",")) if n not in _NONE)]
    return [] if "SLURM_JOB_ID" in environment else _listed()  # Slurm names all that it grants.


def showing(environment: Mapping[str, str], devices: list[str]) -> dict[str, str]:
    """Return what to set, for a process to see only these."""
    return {_variable(environment): ",".join(devices)}


def shows_only(environment: Mapping[str, str], variable: str, devices: list[str]) -> bool:
    """Say whether to name these in the variable would change nothing."""
    if variable in environment:
        return usable({variable: environment[variable]}) == devices
    return devices == _listed() and (bool(devices) or not any(map(os.path.exists, _DRIVERS)))


def _variable(environment: Mapping[str, str]) -> str:
    return next(filter(environment.__contains__, _VARIABLES), "CUDA_VISIBLE_DEVICES")


@functools.cache
def _listed() -> list[str]:
    try:
        listing = subprocess.run(
            ["nvidia-smi", "-L"],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=_LISTING_SECONDS,
        ).stdout
    except (OSError, subprocess.TimeoutExpired):
        return []
    cards = re.split(r"^GPU \d+:", listing, flags=re.MULTILINE)[1:]
    if "MIG-" not in listing:
        return [str(number) for number in range(len(cards))]
    ids = [re.findall(r"UUID: ([^)]+)", card) for card in cards]  # A card's, and then its parts'.
    return [name for names in ids for name in names[1:] or names]
