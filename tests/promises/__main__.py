"""The promise check: run scripts under faults, record what happens, and judge the record."""

import argparse
import contextlib
import os
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from tests.cluster.get_etcd import get_etcd
from tests.promises.drives import FILE_SYSTEMS, Drives
from tests.promises.faults.turn import FAULTS
from tests.promises.history import History, read_events
from tests.promises.jobs import WINDOWS, Load
from tests.promises.judge import judge
from tests.promises.ledgers import Heads, note_holdings
from tests.promises.network import Loopback, PrivateNetwork, can_isolate
from tests.promises.storm import draw_faults, possible_faults, rage
from tests.promises.testbed import Testbed, Trouble, await_recovery
from tests.runtime.test_bundles import EAGER_MASTER
from tests.support.commands import TIMEOUT_SECONDS
from tests.support.scripts import write_files

EAGER_FOLDS = """
        from tessel.protocol import volumes

        volumes.VOLUME_BYTES = 2000
"""
EAGER_TOURS = """
        import os
        from tessel.core import tours

        def on_leg(self, host, leg, now, original=tours.Tours.on_leg):
            with open(os.environ["PROMISES_HISTORY"] + "/legs.jsonl", "a") as legs:
                legs.write('{"kind": "leg", "tasks": %d}\\n' % len(leg.tickets))
            original(self, host, leg, now)

        def unstore(*fields, original=tours.Unstore):
            with open(os.environ["PROMISES_HISTORY"] + "/legs.jsonl", "a") as legs:
                legs.write('{"kind": "unstore"}\\n')
            return original(*fields)

        tours.Tours.on_leg, tours.Unstore = on_leg, unstore
        tours.LEAST_CORES, tours._LEAST_LINKS_A_SECOND, tours._SHORTEST_LINK_SECONDS = 1, 1, 0.03
"""
COUNTED_TWINS = """
        import os
        from tessel.core import twins

        def take_over(self, race, original=twins.Twins._take_over):
            with open(os.environ["PROMISES_HISTORY"] + "/twins.jsonl", "a") as won:
                won.write('{"kind": "twin"}\\n')
            original(self, race)

        twins.Twins._take_over = take_over
"""
EAGER_GUESSES = """
        from tessel.core import backups
        from tessel.core.undeclared import trust

        def race(first, twin, is_backup, original=twins._Race):
            with open(os.environ["PROMISES_HISTORY"] + "/twins.jsonl", "a") as begun:
                begun.write('{"kind": "backup"}\\n' * is_backup)
            return original(first, twin, is_backup)

        twins._Race, backups.LEAST_SECONDS, backups._WARY_LENGTHS = race, 0.15, 1000
        trust._CALLS = trust._DEAR_CALLS
"""
IN_MASTER = """
    import sys

    if "tessel.master" in sys.orig_argv:
"""
DISK_LOSSES = """wipe_node old_node_disk corrupt_node corrupt_running_node flip_bit_in_marks
    destroy_node destroy_nodes_with_no_master""".split()  # noqa: SIM905


def parse():
    parser = argparse.ArgumentParser(
        "python -m tests.promises",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--faults", type=int, default=50, help="how many")
    add("--only", nargs="+", choices=FAULTS, metavar="FAULT", help=f"of: {', '.join(FAULTS)}")
    add("--skip", nargs="+", choices=FAULTS, metavar="FAULT", default=[], help="leave these out")
    add("--seed", type=int, default=1, help="for the faults and the scripts")
    add("--lanes", type=int, default=3, help="faults at a time")
    add("--gap", type=float, default=0.7, help="mean seconds between the faults of one lane")
    add("--longest", type=float, default=12, help="seconds that a fault may last")
    add("--users", type=int, default=3, help="jobs at a time")
    add("--calls", type=int, default=1500, help="task calls in a job")
    add("--rings", action="store_true", help="jobs that are mostly short, coupled tasks")
    add("--undeclared", action="store_true", help="tasks also use files that they do not declare")
    add("--plain", action="store_true", help="scripts pass pending values and paths only to tasks")
    add("--large", action="store_true", help="bundle work and fold ledgers, as in a large job")
    add("--tours", action="store_true", help="ensembles, whose members are stepped on the nodes")
    add("--ahead", action="store_true", help="loops that wait, with run-ahead")
    add("--twins", action="store_true", help="tasks write no log, and so can get twins")
    add("--eager", action="store_true", help="with --tours and --twins: backups, and early trust")
    add("--inside", action="store_true", help="nested calls, checkpoints, and calls of many inputs")
    add("--starve", action="store_true", help="nodes are also starved of CPU; it needs root")
    add("--remakes", action="store_true", help="tasks are repeatable and silent, so can be remade")
    add("--local", action="store_true", help="first copies go with their nodes; no other disk does")
    add("--heads", type=int, choices=(1, 3), default=3, help="1: SQLite. 3: etcd and TLS")
    add("--nodes", type=int, default=6, help="at least 3")
    add("--slots", type=int, default=2, help="of each node")
    add("--power", choices=FILE_SYSTEMS, help="cut machines' power too, on this file system")
    add("--folder", type=Path, help="for the history; a temporary one if not given")
    add("--work", type=Path, help="for the scripts' files; inside --folder if not given")
    add("--cluster", type=Path, help="use this cluster, and harm only scripts and their masters")
    add("--audit", nargs=2, metavar=("LABEL", "DISK"), help="with --cluster: only read this disk")
    add("--judge", nargs="+", type=Path, metavar="FOLDER", help="only judge these histories")
    add("--logs-lost", action="store_true", help="with --judge: machines were lost with their logs")
    given = parser.parse_args()
    if given.eager and not (given.tours and given.twins):
        parser.error("--eager needs --tours and --twins")
    return given


def run_load(given, history, cluster, testbed=None):
    work = given.work or given.folder / "work"
    machine = {"prefix": testbed.script_prefix, "drives": testbed.drives} if testbed else {}
    machine["keep"] = not testbed  # To be read again, if this machine loses power.
    load = Load(cluster.absolute(), work, history, given.seed, given.calls, **machine)
    load.bulks = [0, 1, 1]
    if given.rings:
        load.fixed = {"rings": 30, "window": WINDOWS[-1]}
    if given.undeclared:
        load.fixed["undeclared"] = 4
    if given.plain:
        load.fixed["pending"] = 0
    if given.tours:
        load.fixed["members"], load.windows = 4, WINDOWS[-2:]
    if given.ahead or given.twins:
        load.fixed["nonces"] = "dated"
    if given.remakes:
        load.fixed["nonces"] = "unlogged"
    if given.ahead:
        load.fixed["loops"] = 8
    if given.inside:
        load.fixed["inside"] = 4
    if given.large or given.tours or given.twins:
        site = EAGER_MASTER + EAGER_FOLDS if given.large else IN_MASTER
        site += EAGER_TOURS * given.tours + COUNTED_TWINS * given.twins
        site += EAGER_GUESSES * given.eager
        write_files(given.folder, {"site/sitecustomize.py": site})
        load.env["PYTHONPATH"] = str(given.folder / "site")
    wanted = set(given.only or FAULTS).difference(given.skip, DISK_LOSSES if given.local else ())
    wanted -= set() if given.starve or given.only else {"starve_node"}
    names = [name for name in possible_faults(testbed) if name in wanted]
    # A driver that keeps losing power would otherwise repeat its first few faults.
    faults = draw_faults(names, given.faults, given.seed + 1000 * load.earlier_jobs)
    with contextlib.closing(load):
        load.start(given.users)
        rage(load, testbed, faults, lanes=given.lanes, gap=given.gap, longest=given.longest)
        if not load.finish(TIMEOUT_SECONDS):
            raise Trouble(f"{[job.name for job in load.jobs]} did not end once the faults had")


def run_on_testbed(given, history):
    if given.heads > 1:
        os.environ["TESSEL_ETCD"] = get_etcd() or sys.exit("etcd is missing; use --heads 1")
    network = PrivateNetwork(given.folder / "network") if can_isolate() else Loopback()
    if given.power and given.local:
        sys.exit("--power audits every copy, and --local loses the first")
    if given.power and not network.isolated:
        sys.exit("--power needs the right to make namespaces and mounts")
    drives = given.power and Drives(given.folder / "images", given.power)
    sizes = given.heads, given.nodes, given.slots
    testbed = Testbed(given.folder, history, network, *sizes, drives)
    testbed.has_tiers = given.local
    with testbed:
        testbed.await_ready(testbed.members)
        run_load(given, history, testbed.cluster, testbed)
        testbed.await_ready(testbed.members)
        if any(event["kind"] == "records lost" for event in read_events(history.folder)):
            # An old disk may have brought back jobs that the heads no longer know to have ended.
            await_recovery(testbed.discard_jobs, "the forgotten jobs to be discarded")
        disks = [node.disk / "packs-1" for node in testbed.nodes]
        await_recovery(lambda: not any(map(os.listdir, disks)), "ended jobs' data to be erased")
        for member in testbed.members:
            member.kill(alone=True)
        await_recovery(lambda: not testbed.processes(), "every process to follow its parent")


def audit_disk(given):
    history = History(given.folder / "history")
    with contextlib.closing(Heads(given.cluster)) as heads:
        await_recovery(lambda: note_holdings(heads, history, *given.audit), "the ledgers")


def report(folders, logs_lost):
    violations, counts = judge(read_events(*folders), logs_lost=logs_lost)
    for name, count in sorted(counts.items()):
        print(f"{count:>10,} {name}")
    for violation in violations:
        print(f"BROKEN {violation.promise} {violation.job}: {violation.detail}")
    print(f"{len(violations)} violations")
    return bool(violations) or not counts["jobs"]


def main():
    given = parse()
    if given.judge:
        return report(given.judge, given.logs_lost)
    if given.audit:
        return audit_disk(given)
    # A shell starts background jobs with Ctrl-C ignored, and the scripts would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    temporary = given.folder is None
    given.folder = Path(given.folder or tempfile.mkdtemp(prefix="promises-")).absolute()
    history = History(given.folder / "history")
    try:
        if given.cluster:
            run_load(given, history, given.cluster)
        else:
            run_on_testbed(given, history)
    except Trouble as trouble:
        history.note("trouble", text=str(trouble))
    # With --cluster, the tasks' own logs are on the cluster's machines.
    broken = report([history.folder], logs_lost=bool(given.cluster))
    if temporary and not broken:
        shutil.rmtree(given.folder, ignore_errors=True)
    else:
        print(f"The history and the members' logs are in {history.folder}")
    return broken


if __name__ == "__main__":
    sys.exit(main())
