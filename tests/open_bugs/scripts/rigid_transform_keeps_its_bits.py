#: Wrong answers
#: SciPy's `RigidTransform` is normalized again on the way to a task, so its last bits differ. Pass its matrix.
#: Shows: another stdout: exit status 0
"""SciPy's pickle of a `RigidTransform` normalizes its matrix again, so a task has other last bits.

It passes if the task makes the transform.
"""

from scipy.spatial.transform import RigidTransform, Rotation

import tessel


def mount() -> RigidTransform:
    return RigidTransform.from_components(
        [1, 0, 0], Rotation.from_euler("zx", [23.4, 50], degrees=True)
    )


@tessel.task
def rows(frame: RigidTransform) -> list:
    return frame.as_matrix().tolist()


print(rows(mount()))
