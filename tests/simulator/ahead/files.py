"""One undeclared file, which the script rewrites now and then, and which some tasks read or write.

Its content is always one of the program's first few blobs, and goes by that blob's number. A task's
report says what it found. The script checks that in program order, and has stale calls taken back.
"""

import zlib
from dataclasses import replace

from tessel.protocol import script, tags
from tests.simulator.program import PURE_KIND, Program

CONTENTS = 3
READS, WRITES = b" reads", b" writes"
_REWRITE_EVERY = 4  # Calls.
_REDO = 10**9 + 1  # A request's number.


def with_file(program, random):
    """Return a program like this one, in which some calls use the file."""

    def shifted(version):
        return version - CONTENTS * (version < 0)

    steps = [("put", b"content %d" % number) for number in range(CONTENTS)]
    rate, write_rate = random.choice([0.1, 0.7]), random.choice([0, 0.3])
    for step, item in program.steps:
        if step == "call":
            item = replace(item, inputs=tuple(map(shifted, item.inputs)))
            if item.kind != PURE_KIND and random.random() < rate:
                use = WRITES if random.random() < write_rate else READS
                words = item.arguments.replace(b" ((", use + b" ((", 1)
                prints = b"True, %r)" % item.raises
                item = replace(item, arguments=words.rsplit(b", ", 2)[0] + b", " + prints)
                item = replace(item, prints=True)
        elif step != "put":
            item = shifted(item) if step == "drop" else [*map(shifted, item)]
        steps.append((step, item))
    return Program(steps, program.window, varies=True)


def written_by(call):
    return -1 - zlib.crc32(call.arguments) % CONTENTS if WRITES in call.arguments else 0


def tagged(report, call, found):
    if READS not in call.arguments and not written_by(call):
        return report
    report += b" found %d " % found
    return report + tags.padding(len(report), tags.USED | tags.WROTE * bool(written_by(call)))


def contents(program, retired=float("inf")):
    """Return what each call finds line by line, by ticket, if only the retired tasks write."""
    found, content, values = {}, 0, program.sequential()
    for index, (ticket, call) in enumerate(program.calls.items()):
        if index % _REWRITE_EVERY == 0:
            content = -1 - index // _REWRITE_EVERY % CONTENTS
        found[ticket] = content
        if ticket < retired and not values[ticket]:
            content = written_by(call) or content
    return found


class Retirer:
    """The script's side. It passes on only the progress that it has checked."""

    def __init__(self, run, send):
        self._run, self._send, self._right = run, send, run.world.checker.contents
        self._stale, self._retired, self._on_disk = 0, 1, contents(run.program, 1)
        self.last_call = 1  #: A ticket.

    @property
    def on_disk(self):
        return self._on_disk[self.last_call]

    def check(self, message):
        """Return the message as the rest of the script is to see it, if at all."""
        if isinstance(message, script.Answer) and message.request == _REDO:
            self._tell(script.Retired(self._stale))
            self._stale = 0
        if not isinstance(message, script.Progress):
            return message
        reports = [each for report in message.reports for each in report.unfolded()]
        reports = [report for report in reports if report.ticket >= self._retired]
        if self._stale:
            return script.Progress(self._stale, [], message.released)
        if stale := next(filter(self._is_stale, reports), None):
            self._stale = stale.ticket
            self._run.on_stale(stale)
            self._tell(script.Redo(_REDO, {stale.ticket: [self._right[stale.ticket]]}, {}, [], []))
        self._retired = self._stale or message.settled
        if any(report.uses for report in reports):
            self._on_disk = contents(self._run.program, self._retired)
            if not stale:
                self._tell(script.Retired(self._retired))
        reports = [report for report in reports if report.ticket < self._retired]
        return script.Progress(self._retired, reports, message.released)

    def _is_stale(self, report):
        is_reader = report.uses and READS in self._run.program.calls[report.ticket].arguments
        return is_reader and int(report.data.split()[3]) != self._right[report.ticket]

    def _tell(self, message):
        self._run.after(self._run.world.latency(self._run), lambda: self._send(message))
