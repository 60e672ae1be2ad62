"""The `tessel` command."""

import os
import signal
import sys

from tessel.system import hash_seed


def main() -> None:
    if sys.argv[1:2] == ["run"]:
        hash_seed.fix()

    from tessel.cli.app import parse

    function, arguments = parse(sys.argv[1:])
    try:
        function(**arguments)
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
    except BrokenPipeError:  # As in `tessel logs | head`.
        os._exit(128 + signal.SIGPIPE)
    except Exception as error:
        from tessel.protocol.heads import Fenced
        from tessel.system.errors import ClusterError

        if not isinstance(error, ClusterError | Fenced | OSError):
            raise
        sys.exit(f"tessel: {error}")
