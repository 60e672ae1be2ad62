"""`tessel run --dry-run`: the script runs, no task does, and its changes of files are undone.

Three processes take part. This one outlives the others, and puts the files back. `dry_script` runs
the script, and `master.dry` stands in for its master.
"""

import fcntl
import pickle
import signal
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import msgspec

from tessel import undo
from tessel.check import dry_script
from tessel.check.dry_script import ENDING, OPTIONS, Ending
from tessel.client.link import print_notice
from tessel.client.options import DryRun, RunOptions
from tessel.launch.embedded import check_home
from tessel.protocol.forecasts import Forecast
from tessel.script.start import naming, startup
from tessel.system.errors import ClusterError
from tessel.undo import dry_runs

_SIGNALS = signal.SIGINT, signal.SIGTERM, signal.SIGHUP
_IRREVERSIBLE = "would do what cannot be undone, as on a server or in a static program"


def foresee(options: RunOptions) -> tuple[Forecast, Ending]:
    if (options := startup.with_choice(options)).fresh:
        raise ClusterError("--dry-run changes nothing, and cannot go with TESSEL_RESUME=fresh")
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tessel-dry-")))
        dry = DryRun(forecast=f"{folder}/forecast", before=f"{folder}/before")
        if options.cluster is None:
            check_home()
            embedded = naming.start_embedded(naming.wanted_by(options), only_looks=True)
            stack.callback(embedded.stop, discard=embedded.is_new)
            options = options._replace(cluster=embedded.path)
        (folder / OPTIONS).write_bytes(pickle.dumps(options._replace(dry_run=dry, quiet=True)))
        status = _run_and_take_back(folder, dry)
        with open(dry.forecast, "a+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.seek(0)
            data = file.read()
        has_ended = (folder / ENDING).exists()
        ending = pickle.loads((folder / ENDING).read_bytes()) if has_ended else Ending()
    if not has_ended and status != -signal.SIGKILL:
        sys.exit(status if status > 0 else f"tessel: the script ended with {status}, and no result")
    forecast = msgspec.msgpack.decode(data, type=Forecast) if data else Forecast([], "", 0)
    if ending.is_refusal and not forecast.stop:
        raise ClusterError(ending.error)
    forecast.stop = forecast.stop or _IRREVERSIBLE * (not has_ended)
    return forecast, ending


def _run_and_take_back(folder: Path, dry: DryRun) -> int:
    """A signal ends the script at once, and this process only when the files are back."""
    child = subprocess.Popen(
        [sys.executable, "-P", "-c", f"from {dry_script.__name__} import main; main()", folder],
        stdout=subprocess.DEVNULL,
        start_new_session=True,
    )
    heard: list[int] = []

    def on_signal(number: int, _: object) -> None:
        heard.append(number)
        child.kill()

    handlers = {number: signal.signal(number, on_signal) for number in _SIGNALS}
    try:
        status = child.wait()
        dry_runs.take_back(dry.before, print_notice)
    except undo.Refused as refusal:
        raise ClusterError(
            f"the dry run's changes of files stay until the next run undoes them: {refusal}"
        ) from None
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)
    if heard:
        sys.exit(128 + heard[0])
    return status
