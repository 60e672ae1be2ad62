#: Wrong answers
#: What an installed library [keeps as it would a cache](libraries.md#what-each-process-keeps-to-itself) does not pass
#: from tasks to the script. Nor does it pass to tasks if its module has also kept an integer, a flag, a temporary path or an
#: object that is not plain data. `--check` finds an answer that depends on it.
#: Pass and return such values.
#: Shows: another stdout: exit status 0
"""Tasks fill a made-up library's cache, and the script asks for the mean of its entries."""

import sys
from pathlib import Path

from tessel import task

sys.path.append(str(Path(__file__).parents[3] / "journal/limits/private_state/site-packages"))
import firn

areas = [task(lambda cell: firn.area(cell))(cell) for cell in range(4)]
print(firn.mean_area(9), areas)
