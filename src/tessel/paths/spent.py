"""Versions that an earlier run has used up, as a resumed run finds them if it fails sooner.

To want one is to have done tasks run again, and to lose their records if they come out differently.
A run that is only tidying up after an error must not cause that.
"""

from collections.abc import Iterable

from tessel.client.link import JobStopped, Link
from tessel.paths.table import Table


def freed(link: Link, versions: Iterable[int]) -> set[int]:
    """Return those of the settled versions that are no longer stored."""
    asked = [version for version in versions if 0 < version < link.settled]
    if not asked or link.ready().epoch == 1:
        return set()
    values = link.fetch(asked, early=True, most=0, passing=True)
    return {version for version, value in zip(asked, values, strict=True) if value == b""}


def paths_to_remake(
    link: Link, table: Table, paths: list[str], before: int | None
) -> dict[str, int]:
    """Return those whose versions are freed, with these, and with 0 those that go with them."""
    entries = table.entries
    due = {p: entries[p].version for p in paths if before is None or entries[p].ticket < before}
    gone = freed(link, due.values())
    tops = {table.above(path)[-1] for path, version in due.items() if version in gone}
    together = [path for top in tops for path in (top, *table.inside(top))]
    return {path: due[path] if due.get(path) in gone else 0 for path in together}


def are_remade(link: Link, versions: list[int]) -> bool:
    """Have them made again. If one comes out differently the job stops, with its records intact."""
    try:
        link.fetch(versions, most=0, optional=True)
    except JobStopped:
        return False
    return True
