"""Errors that users see when a value or a task breaks the rules."""

from collections.abc import Iterable


class CannotTravel(TypeError):
    """A value cannot be sent to another process."""

    def __init__(self, what: str, where: str = "") -> None:
        super().__init__(what, where)

    def __str__(self) -> str:
        what, where = self.args
        return (
            f"{where or 'a value'} cannot be sent to another process: {what}. Pass what it is made"
            " from (such as a path or a list), and make it where it is used"
        )

    def within(self, step: str) -> "CannotTravel":
        """Put `step`, such as `[3]` or a parameter's name, before the path to the value."""
        self.args = (self.args[0], step + self.args[1])
        return self


class TaskMisuse(RuntimeError):
    """A task did something that its declaration does not allow."""


class Unfit(TaskMisuse):
    """The script is correct, but Tessel cannot run these calls apart from it.

    `sites` are the numbers of their sites. A task's failure blames its own. With none, it is all.
    """

    def __init__(self, message: str, sites: Iterable[int] = ()) -> None:
        super().__init__(message)
        self.sites = tuple(sites)


#: Misuses raised inside the running task. It fails even if it catches them.
raised: list[TaskMisuse] = []


def misuse(message: str) -> TaskMisuse:
    """Return an error to raise inside a task, and remember it."""
    raised.append(TaskMisuse(message))
    return raised[-1]


def unfit(message: str) -> TaskMisuse:
    """The same for a task that has kept to its declaration."""
    raised.append(Unfit(message))
    return raised[-1]


def refuse(message: str) -> None:
    raise CannotTravel(message)
