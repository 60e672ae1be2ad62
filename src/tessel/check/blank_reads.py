"""Whether code that no trap can watch, such as a compiled routine, reads a `Write` array.

A line's first calls are tried with the blank that a worker gives, and with other contents.
"""

from collections import Counter
from collections.abc import Callable
from types import FrameType

import numpy as np

from tessel.check import trials
from tessel.script.tasks import Task
from tessel.values import blanks

#: For each of a line's first calls. What the array holds by then is often only zeros.
_FILLINGS = 10**9, -(10**9)


class BlankReads:
    def __init__(self) -> None:
        self._tried: Counter[tuple[str, int]] = Counter()

    def differences(
        self,
        task: Task,
        caller: FrameType,
        call: Callable[[], object],
        paths: list[str],
        arrays: list[np.ndarray],
    ) -> list[str]:
        """Name what depends on the old contents of these."""
        line = caller.f_code.co_filename, caller.f_lineno
        if not arrays or self._tried[line] >= len(_FILLINGS) or not trials.is_possible(task):
            return []
        filling = _FILLINGS[self._tried[line]]
        self._tried[line] += 1

        def blank() -> None:
            for array in arrays:
                blanks.poison(array)

        def fill() -> None:
            for array in arrays:
                array[...] = np.array(filling).astype(array.dtype)

        return trials.differences(call, paths, blank, [lambda: None, fill])
