#: Wrong answers
#: A formula that a task gets as an argument names a global that was first set after that task's first call. The library raises
#: `NameError`, which the task may catch. Name the global in the task.
#: Shows: None
import typing

import tessel


@tessel.task
def fit(formula):
    model = type("Model", (), {"__annotations__": {"y": f"typing.Literal[{formula}]"}})
    try:
        return typing.get_type_hints(model)["y"].__args__
    except Exception:
        return None


print(fit("1"))
SCALE = 3
print(fit("2 * SCALE"))
