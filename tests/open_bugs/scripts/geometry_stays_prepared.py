#: Wrong answers
#: A prepared Shapely geometry is not prepared in a task. Prepare it there.
#: Shows: another stdout: exit status 0
"""A geometry that the script has prepared is not prepared in a task.

It passes with `shapely.prepare` in the task too.
"""

import shapely

import tessel


@tessel.task
def is_ready(basin: shapely.Polygon) -> bool:
    return bool(shapely.is_prepared(basin))


basin = shapely.box(0, 0, 4, 3)
shapely.prepare(basin)
print(is_ready(basin))
