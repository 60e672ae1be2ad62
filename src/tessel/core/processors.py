"""The one kind of processor that runs a job's tasks, so that placement changes no float."""

from collections import Counter
from collections.abc import Collection, Iterable

from tessel.core.hosts import Halt, Host
from tessel.core.ledger import Ledger
from tessel.core.step import Outbox
from tessel.protocol.heads import Member
from tessel.protocol.variables import MORE_IGNORED

#: The key of the ledger's note, and the word by which a user has a resume ignore that.
NAME = "processor"


class Processors:
    def __init__(self, scripts: str, earlier: bytes | None, ledger: Ledger, outbox: Outbox) -> None:
        """The job's done tasks ran on the `earlier` kind."""
        self._scripts, self._ledger, self._outbox = scripts, ledger, outbox
        self.kind = None if earlier is None else earlier.decode()
        self.was_met = False  #: Whether this run has had a node of that kind.
        self._is_fixed = earlier is not None
        self._named: set[str] = set()

    def choose(self, members: Iterable[Member]) -> None:
        """Take the script's kind, unless another has over twice as many cores."""
        if self.kind is None and (members := [member for member in members if member.cores]):
            cores = Counter[str]()
            for member in members:
                cores[member.processor] += 0 if member.draining else member.cores
            most = max(sorted(cores), key=cores.__getitem__)
            self.kind = most if cores[most] > 2 * cores[self._scripts] else self._scripts
            if self.kind:
                self._ledger.batch.notes[NAME] = self.kind.encode()

    def choose_again(self, hosts: Collection[Host]) -> None:
        """No node of the job's kind has been reached."""
        if self._is_fixed:
            raise Halt(self.describe_lack(hosts))
        self.kind = None
        self.choose(host.member for host in hosts)
        for host in hosts:
            host.unfit = ""
        self.sort_out(hosts)

    def sort_out(self, hosts: Iterable[Host]) -> None:
        """Make those of other kinds unfit, before they get any task. They can still hold copies."""
        if self.kind is None:
            return
        refused: dict[str, list[str]] = {}
        for host in (host for host in hosts if host.member.cores):
            name, kind = host.member.name, host.member.processor
            if kind != self.kind:
                host.unfit = self._refusal([name], kind)
                if name not in self._named:
                    self._named.add(name)
                    refused.setdefault(kind, []).append(name)
            elif not self.was_met:
                self.was_met = True
                if kind != self._scripts:
                    self._outbox.notify(
                        f"the processors of this job's nodes, such as {name}, and of the script's"
                        f" machine differ in {_differences(kind, self._scripts)}, so floats may"
                        " differ in their last digits"
                    )
        for kind, names in refused.items():
            self._outbox.notify(self._refusal(names, kind))

    def describe_lack(self, hosts: Collection[Host]) -> str:
        """Return "" if one of these has the job's kind, or if none has cores."""
        hosts = [host for host in hosts if host.member.cores]
        if not hosts or any(host.member.processor == self.kind for host in hosts):
            return ""
        other = next(iter(hosts)).member
        return (
            "no node has the kind of processor that this job's tasks have run on. That of"
            f" {other.name} differs in {_differences(other.processor, self.kind or '')}, so floats"
            " may differ in their last digits. Add a node of the first kind, or run the job again"
            f" with --fresh. To mix their results, resume it with {MORE_IGNORED}={NAME}"
        )

    def _refusal(self, names: list[str], kind: str) -> str:
        return (
            f"node{'s' * (len(names) > 1)} {', '.join(sorted(names))} cannot run this job's tasks:"
            f" those run on processors that differ in {_differences(kind, self.kind or '')}"
        )


def _differences(one: str, other: str) -> str:
    return ", ".join(sorted(set(one.split()) ^ set(other.split())))
