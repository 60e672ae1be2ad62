"""A caretaker for an admitted account's job, as that account; see `tessel.master.caretaker`."""

import os

from tessel.launch.accounts import begin_as_account
from tessel.master.caretaker import GIVES_WAY, SHORT_STATUS, repair
from tessel.net.loop import run_and_exit


async def main() -> None:
    cluster, (job, *rest) = begin_as_account()
    if not await repair(cluster, job, gives_way=GIVES_WAY in rest):
        os._exit(SHORT_STATUS)


if __name__ == "__main__":
    run_and_exit(main())
