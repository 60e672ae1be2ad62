"""A task that runs again must give the same bytes, or a lost output could not be made again."""

import os
import time

from tessel.values import tree
from tessel.worker.files.catalog import Catalog
from tessel.worker.files.stamps import Stamper


def test_bytes_do_not_depend_on_when_files_were_written(tmp_path):
    def pack(folder, delays_ns):
        folder.mkdir()
        (folder / "old").write_text("old")
        began, path = time.time_ns(), str(folder)
        catalog = Catalog(began - 4 * 10**9)
        catalog.young = None
        catalog.open(path, may_last=False)
        catalog.stamper = Stamper(catalog.census.items, {}, is_scripts=True)
        for name, delay in zip("ab", delays_ns, strict=True):
            (folder / name).write_text(name)
            os.utime(folder / name, ns=(0, began + delay))
        changes = catalog.review(path, thoroughly=False)
        catalog.stamper.take(catalog.census.items, changes, set(), began, {})
        return b"".join(catalog.pack(path))

    first = pack(tmp_path / "first", (0, 0))
    assert first == pack(tmp_path / "second", (10**7, 0))
    assert b"".join(tree.Tree(first).unstamped()) == b"".join(tree.Packed(str(tmp_path / "first")))
