"""What must be watched from the script's first line. It leaves NumPy for the script to import."""

from tessel.ambient import compiled, generators, limits, loggers, media, signals, variables  # noqa: F401  (They watch.)
from tessel.ambient.installed import seedings
from tessel.intercept import variables as touches
from tessel.paths.hooks import unwatched
from tessel.script.ambient import recordings
from tessel.script.ambient.installed import watching
from tessel.script.printing.output import Output
from tessel.values import properties


def watch(output: Output) -> None:
    compiled.watch()
    loggers.watch()
    variables.follow()
    touches.log.is_on = True
    properties.watch()
    seedings.unwatched = unwatched
    watching.watch_settings()
    recordings.watch(output)
