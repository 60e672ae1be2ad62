"""Errors that users see when a value or a task breaks the rules."""

from collections.abc import Callable, Iterable

#: Only `script.fallback` knows whether done calls would run again, and says so first.
AGAIN = "the same command again (with --undo, if a line above asks for that)"


class CannotTravel(TypeError):
    """A value cannot be sent to another process."""

    sites: tuple[int, ...] = ()  #: As for `Unfit`.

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

    is_of_a_value = False  #: One that did not travel. Any other may concern all lines' state.
    is_noted = False  #: Whether a note makes the next run wait for those calls, which is enough.

    def __init__(self, message: str, sites: Iterable[int] = ()) -> None:
        super().__init__(message)
        self.sites = tuple(sites)


#: Misuses raised inside the running task. It fails even if it catches them.
raised: list[TaskMisuse] = []
on_unfit: Callable[[BaseException], BaseException] = lambda error: error  # noqa: E731


def misuse(message: str, kind: type[TaskMisuse] = TaskMisuse) -> TaskMisuse:
    """Return an error to raise inside a task, and remember it."""
    raised.append(kind(message))
    return raised[-1]


def unfit(message: str) -> BaseException:
    """The same for a task that has kept to its declaration, or for the script."""
    return met(misuse(message, Unfit))


def unsent(message: str) -> BaseException:
    """The same for the use of a value that has not travelled."""
    (error := Unfit(message)).is_of_a_value = True
    raised.append(error)
    return met(error)


def met(error: TaskMisuse | CannotTravel) -> BaseException:
    """Return what to raise at once for this error. A script cannot get past that."""
    return on_unfit(error)


def blame(message: str, *sites: int) -> str:
    """Return the reason for stopping a job, where that stands for an `Unfit`."""
    met(Unfit(message, sites))
    return message


def refuse(message: str) -> None:
    raise CannotTravel(message)
