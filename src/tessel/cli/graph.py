"""`tessel graph`."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from tessel.cli import options
from tessel.cli.options import command, option
from tessel.system.errors import ClusterError

_PICTURES = (".svg", ".png", ".pdf")
_WINDOW = "2MB"  # A large script then soon waits, and hears that it is refused.


@command(
    options.SCRIPT,
    option(
        "-o",
        "--output",
        type=Path,
        metavar="FILE",
        help="a .dot file, or with Graphviz .svg, .png or .pdf (default: DOT, printed)",
    ),
    usage=options.SCRIPT_USAGE,
)
def graph(script: list[str], output: Path | None) -> None:
    """Run a small script, and draw its tasks and the versions between them."""
    suffix = output.suffix.lower() if output else ".dot"
    if suffix not in (".dot", *_PICTURES):
        raise ClusterError(f"--output must end in .dot, {', '.join(_PICTURES)}")
    if suffix in _PICTURES and not shutil.which("dot"):
        raise ClusterError(f"a {suffix} file needs Graphviz's `dot`; install it, or ask for .dot")
    if output and not output.parent.is_dir():
        raise ClusterError(f"there is no folder {output.parent}")
    drawing, status = _run(script)
    if drawing and suffix in _PICTURES:
        words = ["dot", f"-T{suffix[1:]}", f"-o{output}"]
        status = subprocess.run(words, input=drawing, check=False).returncode or status
    elif drawing and output:
        output.write_bytes(drawing)
    else:
        sys.stdout.buffer.write(drawing)
    sys.exit(status)


def _run(script: list[str]) -> tuple[bytes, int]:
    """Return the script's graph and exit status. It runs on an embedded cluster."""
    with tempfile.TemporaryDirectory(prefix="tessel-", ignore_cleanup_errors=True) as folder:
        file = Path(folder, "graph.dot")
        run = ["run", "--graph", str(file), "--window", _WINDOW, "--", *script]
        status = subprocess.call(
            [sys.executable, "-P", "-m", "tessel", *run],
            env=os.environ | {"TESSEL_CLUSTER": ""},
            stdout=sys.stderr,
        )
        return file.read_bytes() if file.exists() else b"", status
