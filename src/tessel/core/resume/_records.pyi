from tessel.core.columns import Column
from tessel.protocol.work import Stored

def store(
    units: list[tuple[int, list[Stored]]],
    tickets: list[int],
    records: list[int],
    first: Column,
    results: tuple[Column, Column, Column, Column],
    /,
) -> None:
    """Write what units have stored into their records' results. Each comes after its first extent.

    `tickets` has the ticket that each of the `records` had in the units' run.
    """

def count_holders(extent: Column, end: int, references: Column, freed: int, /) -> None:
    """Give an extent a reference for each row of results. Clear the rows of freed ones."""

def follow_their_inputs(
    records: list[int],
    inputs: list[list[int]],
    batch: Column,
    producer: Column,
    record: Column,
    constant: Column,
    /,
) -> bool:
    """Whether none is of an earlier batch than a record behind its inputs, but for constants."""
