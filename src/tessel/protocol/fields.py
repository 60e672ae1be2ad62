"""Skipping a done call though a field that it never read has changed, such as `args.members`.

Such a call gets an *alias*: its arguments with the field's earlier value, for its fingerprint.
That only finds a record. The call takes it if the worker saw that the field went unread.
A field's *key* is the position of its object among the call's values, a dot, and its name.
See `journal/unread-fields.md`.
"""

from typing import NamedTuple

from tessel.protocol.framing import Record

#: The master adds this note. By function, it has the keys that most of its done calls left unread.
UNREAD_NOTE = "unread fields"
Replaced = tuple[tuple[str, int], ...]  #: Keys, each with a digest of the field's real value.


class Alias(Record):
    ticket: int
    checksum: int  #: Of its real arguments. An interrupt may give the ticket to another call.
    arguments: bytes
    replaced: Replaced


class Fields(NamedTuple):
    """What a record says of them."""

    unread: str = ""  #: Keys, with spaces between.
    replaced: Replaced = ()

    def changed(self, now: Replaced) -> list[str]:
        """Return the names of those that it may have read, and that a call has otherwise."""
        if now == self.replaced:
            return []
        keys = {key for key, _ in set(now) ^ set(self.replaced)}.difference(self.unread.split())
        return sorted({key.partition(".")[2] for key in keys})


def key_of(position: int, name: str) -> str:
    return f"{position}.{name}"
