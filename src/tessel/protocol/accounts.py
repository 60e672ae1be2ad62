"""The accounts that a cluster's owner has admitted. See `journal/accounts.md`."""

import hashlib
import os
import re
from typing import Annotated

import msgspec

#: A *card* begins each connection that an account makes, and says whose credential will follow. It
#: proves nothing. Neither a greeting, a knock nor TLS starts with its first byte.
CARD_MARK = b"\xb8"
CARD_BYTES = 17
_TAG_CHARACTERS = 8
_JOB_ID = re.compile(r"[0-9a-f]{12}([0-9a-f]{8})[0-9a-f]{12}")


class Account(msgspec.Struct, frozen=True):
    user: str
    ids: tuple[int, int] | None  #: Its user's and its group's. None if it acts as the owner.

    @property
    def tag(self) -> str:
        """Is in the id of each of its jobs, so their owner is known even with no records."""
        text = msgspec.json.encode((self.user, self.ids and self.ids[0]))
        return hashlib.sha256(text).hexdigest()[:_TAG_CHARACTERS]

    def owns(self, job_id: str) -> bool:
        return has_tag(job_id, self.tag)


class Admission(msgspec.Struct, frozen=True):
    """An account's latest credential.

    To revoke one is to replace it with one that nobody is given. The cluster itself uses that to
    keep up the copies of the account's jobs, and it serves for nothing else.
    """

    account: Account
    serial: Annotated[int, msgspec.Meta(ge=0, le=2**62)]  #: That of a later one is higher.
    certificate: str  #: With its key. Only the account's processes and the heads trust it.
    is_revoked: bool = False

    @property
    def card(self) -> bytes:
        return CARD_MARK + self.account.tag.encode() + self.serial.to_bytes(8)


def tag_on(card: bytes) -> str:
    return card[1 : 1 + _TAG_CHARACTERS].decode(errors="replace")


def has_tag(job_id: str, tag: str) -> bool:
    match = _JOB_ID.fullmatch(job_id)
    return match is not None and match[1] == tag


def start_of_job_id(tag: str) -> str:
    """Return all but the last 12 characters of a new id. The owner's tag is empty."""
    return os.urandom(10 - len(tag) // 2).hex() + tag


REVOKED = "has been revoked; ask the owner for another"


def revoked(account: Account) -> str:
    return f"this credential of {account.user} {REVOKED}"
