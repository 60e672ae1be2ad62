"""Which nodes are alive, from what several heads say.

A node is alive if any head in reach sees it, so a cut between one head and a node removes nothing.
A head that has only just started has not yet heard from everyone. Until a settled head is in reach,
a node therefore stays unless a head saw it leave: losing the heads never looks like losing nodes.
"""

from tessel.protocol.heads import Member, Members, Presence


class Membership:
    def __init__(self) -> None:
        self._views: dict[str, dict[str, Presence]] = {}  # By head, then by node.
        self._settled: set[str] = set()
        self._live: dict[str, Presence] = {}
        self._told = False

    def members(self) -> list[Member]:
        return [self._live[name].member for name in sorted(self._live)]

    def update(self, head: str, change: Members) -> bool:
        """Take in a head's news. Return whether it is the first, or changes the members."""
        view = self._views.setdefault(head, {})
        for name in change.left:
            view.pop(name, None)
        view.update((presence.member.name, presence) for presence in change.joined)
        names = {*change.left, *(presence.member.name for presence in change.joined)}
        if change.settled and head not in self._settled:
            self._settled.add(head)
            names.update(self._live)
        first, self._told = not self._told, True
        return self._review(names) or first

    def lose(self, head: str) -> bool:
        """Forget a head that is out of reach. Return whether that changes the members."""
        view = self._views.pop(head, {})
        self._settled.discard(head)
        return bool(self._settled) and self._review(set(view))

    def _review(self, names: set[str]) -> bool:
        changed = False
        for name in names:
            before = self._live.pop(name, None)
            seen = [view[name] for view in self._views.values() if name in view]
            if seen:
                self._live[name] = max(seen, key=lambda one: (one.started, one.member.draining))
            changed |= self._live.get(name) != before
        return changed
