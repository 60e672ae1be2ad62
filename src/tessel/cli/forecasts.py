"""What `tessel run --dry-run` prints."""

import os

from tessel.check.dry_run import foresee
from tessel.client.options import RunOptions
from tessel.protocol.wording import harmless, plural

_MOST_REASONS = 5


def show_forecast(options: RunOptions) -> None:
    forecast, ending = foresee(options)
    running = skipped = 0
    for line in forecast.lines:
        count = sum(line.running.values())
        running, skipped = running + count, skipped + line.skipped
        name = f"{_short(line.site)}: {harmless(line.task)}"
        print(f"{name}: {line.skipped:,} to skip, {count:,} to run")
        reasons = sorted(line.running.items(), key=lambda pair: -pair[1])
        for reason, calls in reasons[:_MOST_REASONS]:
            print(f"  {plural(calls, 'call')}: {'each ' * (calls > 1)}{harmless(reason)}")
        if rest := sum(calls for _, calls in reasons[_MOST_REASONS:]):
            print(f"  {rest:,} more, for other reasons")
        if line.tried:
            print(f"  {plural(line.tried, 'skipped call')} may run again, for a later task's trial")
    print(f"In all, {plural(skipped, 'call')} would be skipped, and {running:,} would run.")
    if forecast.unchecked:
        print(f"{forecast.unchecked:,} more may run: their undeclared reads were not checked.")
    where = _short(ending.line) or "The script"
    if forecast.stop:
        print(f"{where} {forecast.stop}, so any calls after that are not counted.")
    elif ending.error:
        doubt = ", perhaps only because no call has run" * bool(running)
        print(f"{where} ends the run with {harmless(ending.error)}{doubt}.")


def _short(site: str) -> str:
    return harmless(site.removeprefix(os.getcwd() + "/"))
