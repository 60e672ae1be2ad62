"""Save the ledger and one node's packs of an unfinished job, as this release writes them.

    python -m tests.runtime.make_stored_job

Run it when a format's number changes, and keep the older archives.
"""

import asyncio
import tempfile
import zipfile
from pathlib import Path

from tessel.core.ledger import FORMAT
from tessel.net.cluster import Cluster
from tessel.net.head_client import HeadClient
from tessel.node.directory import STORE_FORMAT
from tests.support.clusters import running_cluster
from tests.support.scripts import write_files

#: A value of each size that is stored differently, and one that is freed.
SCRIPT = """
    import os
    import numpy as np
    from tessel import sync, task

    @task
    def filled(length):
        return np.full(length, 7, np.uint8)

    @task
    def describe(array):
        return {"length": len(array)}

    sync(describe(filled(2**20 + 1)))
    sync([filled(10), filled(2000), filled(5000), filled(2**20)])
    os._exit(1)
"""


async def read_ledger(folder, job):
    return await HeadClient(Cluster(folder)).read(job)


def main():
    target = Path(__file__).with_name("stored") / f"ledger-{FORMAT}-packs-{STORE_FORMAT}.zip"
    target.parent.mkdir(exist_ok=True)
    with (
        tempfile.TemporaryDirectory() as folder,
        running_cluster(Path(folder, "cluster")) as cluster,
        zipfile.ZipFile(target, "w", zipfile.ZIP_DEFLATED) as archive,
    ):
        write_files(Path(folder, "work"), {"script.py": SCRIPT})
        cluster.runner.run(Path(folder, "work"))
        data = Path(cluster.status()["nodes"][0]["data_dir"])
        [job] = data.glob("packs-*/*")
        for path in sorted(job.iterdir()):
            archive.writestr(f"node/{path.relative_to(data)}", path.read_bytes())
        for index, entry in enumerate(asyncio.run(read_ledger(cluster.folder, job.name))):
            archive.writestr(f"ledger/{index:04}", entry)


if __name__ == "__main__":
    main()
