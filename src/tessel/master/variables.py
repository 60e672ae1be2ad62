"""Keeping apart the results that a job got in different environments.

A program that a task starts may read any variable, unseen. So all count, but for those that only
describe a login or an allocation and are not named in the user's Python files. The ledger has a
note of each environment that the job has run in, with a digest in place of each value, which may be
a secret. Each has a *salt* that goes into its calls' fingerprints. The first has 0, as have the
runs of releases that kept no such note.

Installed packages and programs count as variables too. One that is missing on either
side makes no difference, so installing something new spoils nothing.

For a call that reads an ignored variable, see `worker.files.logins`. Not every read can be seen, so
the run names those that differ; see `journal/limits/ignored-variables.md`.
"""

import hashlib
import os
import re
from collections.abc import Mapping
from typing import NamedTuple

import xxhash
from msgspec.msgpack import decode, encode

from tessel.protocol.variables import MORE_IGNORED, ignored_variables, is_waived

_NOTE, _SECRET_NOTE = "environment.1.", "environment.2."  # By the key of their digests.
_SOFTWARE = b"package:", b"program:"
_NAMED = b"named:"
_MOST_NAMED = 20
_NO_NEWS = re.compile("TESSEL_.*|_|SHLVL|PWD|OLDPWD")  # Tessel's own, and each shell's.


class Verdict(NamedTuple):
    salt: int
    #: Of the variables that count. Attempts need it: their run's note may never have been recorded.
    digest: int
    notes: dict[str, bytes]  #: For the ledger, before any task of this run.
    notice: str


def compare(
    environment: Mapping[bytes, bytes], job_id: str, secret: bytes, notes: Mapping[str, bytes]
) -> Verdict:
    """Find this run's environment among those of the job's earlier runs, or add it."""
    prefix = _SECRET_NOTE
    if not secret or any(key.startswith(_NOTE) for key in notes):
        prefix, secret = _NOTE, job_id.encode()
    named = {name for name in environment if name.startswith(_NAMED)}
    environment = {name: value for name, value in environment.items() if name not in named}
    ignored = ignored_variables(environment, (os.fsdecode(n.removeprefix(_NAMED)) for n in named))
    ours = {name: _digest(name, value, secret) for name, value in environment.items()}
    counted = sorted(own for name, own in ours.items() if not ignored.fullmatch(os.fsdecode(name)))
    digest = xxhash.xxh3_64_intdigest(b"".join(counted))
    keys = sorted(key for key in notes if key.startswith(prefix))
    differences: list[str] = []
    for number, key in reversed(list(enumerate(keys))):
        theirs = decode(notes[key], type=dict[bytes, bytes])
        unmatched = {name for name in ours.keys() ^ theirs.keys() if name.startswith(_SOFTWARE)}
        names = {os.fsdecode(n) for n, _ in ours.items() ^ theirs.items() if n not in unmatched}
        if not (found := sorted(name for name in names if not ignored.fullmatch(name))):
            new = {name: ours[name] for name in unmatched & ours.keys()}
            doubted = _doubted(names, environment)
            # Results may now come from either value, so each later run says so too.
            new |= {name: b"" for name in map(os.fsencode, doubted) if theirs.get(name) != b""}
            note = {key: encode(theirs | new)} if new else {}
            return Verdict(_salt(number), digest, note, _describe_doubted(doubted))
        differences = differences or found
    note = {f"{prefix}{len(keys):06}": encode(ours)}
    return Verdict(_salt(len(keys)), digest, note, _describe(differences) if keys else "")


def _salt(number: int) -> int:
    return number * 0x9E3779B97F4A7C15 % 2**64  # Any two differ in many bits.


def _digest(name: bytes, value: bytes, secret: bytes) -> bytes:
    if name.endswith(b"PATH"):  # A batch job's shell adds the same folders again.
        value = b":".join(dict.fromkeys(value.split(b":")))
    return hashlib.blake2b(name + b"=" + value, digest_size=8, key=secret).digest()


def _doubted(names: set[str], environment: Mapping[bytes, bytes]) -> list[str]:
    texts = {os.fsdecode(name): os.fsdecode(value) for name, value in environment.items()}
    return sorted(n for n in names if not (_NO_NEWS.fullmatch(n) or is_waived(n, texts)))


def _listed(names: list[str]) -> tuple[list[str], str]:
    shown = [ascii(name)[1:-1] for name in names[:_MOST_NAMED]]
    return shown, f" and {len(names) - len(shown)} more" if len(names) > len(shown) else ""


def _describe_doubted(names: list[str]) -> str:
    shown, rest = _listed(names)
    return bool(names) * (
        f"this login or allocation has another {', '.join(shown)}{rest}. Done tasks are kept, but"
        " for those seen to read a changed setting. If other results depend on these, add --fresh"
    )


def _describe(names: list[str]) -> str:
    shown, rest = _listed(names)
    return (
        f"the environment differs from that of the job's earlier runs in {', '.join(shown)}{rest}."
        " Any program may read a variable, so done tasks run again. To keep them, stop this run,"
        f" and restore the environment or set {MORE_IGNORED}={','.join(shown)}"
    )
