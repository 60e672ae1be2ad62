"""A task that runs again must give the same bytes, or a lost output could not be made again."""

import os
import time

from tessel.values import tree
from tessel.worker import stamps


def test_bytes_do_not_depend_on_when_files_were_written(tmp_path):
    def pack(folder, delays_ns):
        folder.mkdir()
        (folder / "old").write_text("old")
        os.utime(folder / "old", ns=(0, time.time_ns() - 4 * 10**9))
        before, began = stamps.Before(str(folder), {}, is_scripts=True), time.time_ns()
        for name, delay in zip("ab", delays_ns, strict=True):
            (folder / name).write_text(name)
            os.utime(folder / name, ns=(0, began + delay))
        return b"".join(tree.Packed(str(folder)).stamp(stamps.take(str(folder), before, began, {})))

    first = pack(tmp_path / "first", (0, 0))
    assert first == pack(tmp_path / "second", (10**7, 0))
    assert b"".join(tree.Tree(first).unstamped()) == b"".join(tree.Packed(str(tmp_path / "first")))
