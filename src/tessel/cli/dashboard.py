"""`tessel dashboard`."""

from pathlib import Path

import msgspec

from tessel.cli import options
from tessel.cli.options import command, number, option
from tessel.cli.survey import survey_all
from tessel.cli.web.view import View
from tessel.net.cluster import LOOPBACK, Cluster


@command(
    options.CLUSTER_OR_EMBEDDED,
    option(
        "--host", default=LOOPBACK, metavar="ADDRESS", help=f"to listen on (default: {LOOPBACK})"
    ),
    number("--port", among=range(2**16), default=0, help="default: a free one"),
    option("--token-file", type=Path, metavar="FILE", help="keep the token here, across restarts"),
)
def dashboard(directory: Path | None, host: str, port: int, token_file: Path | None) -> None:
    """Serve a live web page of jobs and nodes, and Prometheus metrics."""
    from tessel.cli.web.server import serve  # Slow to import, and `--help` loads this module.

    if directory is not None:
        Cluster(directory).settings()  # Refuses a directory that has no cluster.

    def look() -> View:
        return msgspec.convert(survey_all(directory), View, from_attributes=True)

    title = "embedded jobs" if directory is None else str(directory.absolute())
    serve(look, title, host, port, token_file)
