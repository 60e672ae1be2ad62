"""A node's memory of each account's latest credential, so that older records revive none."""

import logging
from pathlib import Path

import msgspec

from tessel.protocol.accounts import Admission
from tessel.system.durable import write_durably

log = logging.getLogger(__name__)


class LatestAdmissions:
    def __init__(self, file: Path) -> None:
        self._file = file
        self._by_tag: dict[str, Admission] = {}
        try:
            self._by_tag = msgspec.json.decode(file.read_bytes(), type=dict[str, Admission])
        except FileNotFoundError:
            pass
        except (OSError, ValueError, msgspec.DecodeError) as error:  # Other nodes remember too.
            log.warning("cannot read %s: %s", file, error)
        self._saved = dict(self._by_tag)

    def merge(self, heard: list[Admission]) -> list[Admission]:
        """Return the latest that is known of each of these accounts."""
        for one in heard:
            if one.serial >= self._by_tag.get(one.account.tag, one).serial:
                self._by_tag[one.account.tag] = one
        if self._by_tag != self._saved:
            try:
                self._file.parent.mkdir(mode=0o700, exist_ok=True)
                write_durably(self._file, msgspec.json.encode(self._by_tag))
                self._saved = dict(self._by_tag)
            except OSError as error:
                log.warning("cannot write %s: %s", self._file, error)
        return [self._by_tag[one.account.tag] for one in heard]
