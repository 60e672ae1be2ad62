"""What a dry run finds. Its master leaves that in a file, for the command that started it."""

import msgspec


class Outlook(msgspec.Struct):
    """For one line's calls."""

    site: str
    task: str
    skipped: int = 0
    running: dict[str, int] = {}  #: By reason.
    tried: int = 0  #: Of the skipped ones, those that may run again for a later call's trial.


class Forecast(msgspec.Struct):
    lines: list[Outlook]
    stop: str  #: Why the script could go no further, if that is so.
    unchecked: int  #: Skipped calls whose undeclared reads were not compared.
