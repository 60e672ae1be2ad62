"""What a `Write` array holds after its task has raised.

The task had a blank. Line by line the items that it did not get to would have their old values.
"""

import numpy as np

from tessel.client.link import Value
from tessel.objects.renaming.cell import Cell
from tessel.protocol.script import Report
from tessel.values import blanks, codec
from tessel.values.marks import can_blank


def with_old_items(cell: Cell, whole: Value, left: Value) -> Value:
    """Complete what a failed task `left` in a cell, or return its failure, which is `whole`."""
    if not isinstance(whole, Report) or isinstance(left, Report) or not cell.is_plain:
        return left
    group, old = codec.decode(left), cell.regions[0].window
    if not can_blank(new := group[0]) or not (unwritten := blanks.unwritten_in(new)).any():
        return left
    if cell.version != cell.first_version or (new.shape, new.dtype) != (old.shape, old.dtype):
        return whole  # The old items were in a version that the script never fetched.
    np.copyto(new, old, where=unwritten)
    return b"".join(codec.encode(group))
