"""Random changes of every kind to a tree, over a few names, so that they meet."""

import os
import shutil
from contextlib import suppress

_NAMES = "abcd"


def change_at_random(top, chance, count, *, may_link=True):
    for _ in range(count):
        path, other = _pick(top, chance), _pick(top, chance)
        data = chance.randbytes(chance.choice([1, 30, 70_000, 200_000]))
        changes = [*_CHANGES, _link] if may_link else _CHANGES
        with suppress(OSError):
            chance.choice(changes)(path, other, data)


def _pick(top, chance):
    present = sorted(top.rglob("*"))
    if present and chance.random() < 0.6:
        return chance.choice(present)
    folders = [top, *(path for path in present if path.is_dir() and not path.is_symlink())]
    return chance.choice(folders) / chance.choice(_NAMES)


def _append(path, _, data):
    with open(path, "ab") as file:
        file.write(data)


def _patch(path, _, data):
    with open(path, "r+b") as file:
        file.seek(data[0] * 500)
        file.write(data[:1000])


def _replace(path, _, data):
    (draft := path.with_name("draft")).write_bytes(data)
    try:
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)


def _link(path, other, _):
    os.link(path, other, follow_symlinks=False)


_CHANGES = [
    *[lambda path, _, data: path.write_bytes(data)] * 3,
    *[lambda path, *_: path.mkdir()] * 3,
    *[lambda path, other, _: path.rename(other)] * 4,
    _append,
    _append,
    _patch,
    _replace,
    lambda path, *_: path.unlink(),
    lambda path, *_: path.rmdir(),
    lambda path, *_: shutil.rmtree(path),
    lambda path, _, data: os.truncate(path, data[0] * 300),
    lambda path, _, data: path.chmod(0o700 | data[0] & 0o77),
    lambda path, _, data: os.utime(path, (data[0], data[0])),
    lambda path, _, data: os.setxattr(path, f"user.{data[0] % 2}", data[:4]),
    lambda path, *_: os.removexattr(path, "user.0"),
    lambda path, _, data: os.chown(path, data[0] % 3, data[0] % 2),
    lambda path, *_: path.symlink_to("/no/such/path"),
]
