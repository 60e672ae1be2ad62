"""Views that an object makes anew each time it is pickled, as a fitted decision tree does.

They are part of the pickle, and no object of the script's. Each would seem an alias of the last.
"""

from collections.abc import Callable

import numpy as np

from tessel.objects.layout import Layout
from tessel.objects.renaming.memory import layout_of
from tessel.values.errors import CannotTravel
from tessel.values.members import members


def passing_views(roots: list[object], stop: Callable[[object], bool]) -> set[Layout]:
    """Return the layouts of such views in `roots`."""
    first, second = ({id(item): item for item in members(*roots, stop=stop)} for _ in range(2))
    lasting = first.keys() & second.keys()

    def layouts(found: dict[int, object], keys: set[int]) -> dict[Layout, np.ndarray]:
        return {layout_of(one): one for key in keys if isinstance(one := found[key], np.ndarray)}

    views = layouts(first, first.keys() - lasting)
    passing = views.keys() & layouts(second, second.keys() - lasting).keys()
    for base in (views[layout].base for layout in passing):
        if isinstance(base, np.ndarray) and id(base) not in lasting:
            raise CannotTravel(
                "its pickle has only a view of one of its arrays, so a task's writes could not"
                " reach that array; have `__getstate__` give the array itself, or a copy",
                "a written argument",
            )
    return passing
