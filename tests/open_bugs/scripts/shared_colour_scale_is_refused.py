#: Correct scripts that are refused
#: Plotting with a shared `Normalize` is refused as a change. Make it in the task.
#: Shows: changed the global `scale`
"""Tasks draw maps with one colour scale, and are refused for having changed it.

It passes with `norm=Normalize(-8, 8)` in the task.
"""

import matplotlib.pyplot as plt
import numpy as np
from matplotlib.colors import Normalize

from tessel import WriteFile, task

scale = Normalize(-8, 8)


@task
def draw(field, path: WriteFile):
    fig, ax = plt.subplots(figsize=(2, 2))
    ax.pcolormesh(field, norm=scale)
    fig.savefig(path)
    plt.close(fig)


for warming in (1, 2, 3):
    draw(warming * np.eye(4), f"map{warming}.png")
