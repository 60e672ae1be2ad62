"""Commands that look into runs."""


def why() -> None:
    """Say what holds a job back, by script line, and what to change."""


def dashboard() -> None:
    """Serve a live web page of jobs and nodes, and Prometheus metrics."""


def graph() -> None:
    """Run a small script, and draw its tasks and the versions between them."""
