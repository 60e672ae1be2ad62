"""The `tessel` command."""

import sys


def main() -> None:
    # `run` becomes the user's script, so it goes without typer, which is slow to import.
    if sys.argv[1:2] == ["run"]:
        from tessel.cli.run import run_script

        run_script(sys.argv[2:])
    from tessel.cli.app import run_app

    run_app()
