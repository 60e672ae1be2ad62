"""The ensembles, their usual sizes, and what their tasks truly depend on."""

from dataclasses import dataclass, field, replace
from pathlib import Path

SCRIPTS = Path(__file__).resolve().with_name("scripts")


@dataclass(frozen=True)
class Flow:
    """Names of data, filled in from the script's loop variables at the call.

    A call waits for every earlier call that makes a name which it needs.
    """

    needs: tuple[str, ...] = ()
    makes: tuple[str, ...] = ()


@dataclass(frozen=True)
class Ensemble:
    script: str  # Defines the right answer, under the oracle.
    size_per_slot: float
    steps: int
    flows: dict[str, Flow] = field(repr=False)
    peer: str | None = None  # "pool" or "dask" runs SCRIPT_PEER.py, with no Tessel.


_FORTRAN = Ensemble(
    "fortran",
    size_per_slot=5,
    steps=10,
    flows={
        "run_model": Flow(("restart {member}",), ("restart {member}", "history {member} {year}")),
        "diagnose": Flow(("history {member} {year}",)),
    },
)
ENSEMBLES = {
    "fortran": _FORTRAN,
    "netcdf": Ensemble(
        "netcdf",
        size_per_slot=1.5,
        steps=10,
        flows={
            "fetch": Flow((), ("raw {model} {year}",)),
            "regrid": Flow(("raw {model} {year}",), ("years {model}",)),
            "pack": Flow(("years {model}",), ("store {model}",)),
            "climatology": Flow(("store {model}",)),
        },
    ),
    # The one decision: a generation, and its validation, follow from all scores before them.
    "calibration": Ensemble(
        "calibration",
        size_per_slot=2,
        steps=5,
        flows={
            "simulate": Flow(("scores before {generation}",), ("flows {generation} {candidate}",)),
            "score": Flow(("flows {generation} {candidate}",), ("scores before {generation+1}",)),
            "validate": Flow(("scores before {generation+1}",)),
        },
    ),
    "members": Ensemble(
        "members",
        size_per_slot=3,
        steps=25,
        flows={
            "spin_up": Flow((), ("state {member}",)),
            "step": Flow(("state {member}",), ("state {member}", "history {member} {year}")),
            "add_to_mean": Flow(("history {member} {year}",)),
            "write_restart": Flow(("state {member}",)),
        },
    ),
    "fortran-pool": replace(_FORTRAN, peer="pool"),
    "fortran-dask": replace(_FORTRAN, peer="dask"),
}
