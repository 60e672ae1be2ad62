"""Hosts files, and the nodes that are planned from them."""

import pytest
from msgspec.structs import replace

from tessel.launch import plans
from tessel.launch.hosts import Machine, read_hosts
from tessel.launch.plans import Wishes, plan
from tessel.launch.slurm import SlurmLauncher
from tessel.net.cluster import Cluster, HeadPlan, Settings
from tessel.system.errors import ClusterError


def test_hosts_files_as_people_write_them(tmp_path):
    lines = [
        "\ufeff# ours",
        "",
        " ann@big  Slots = 8 memory=2GB # fast",
        "n[08-10]:4",
        "pbs",
        "PBS",
    ]
    (tmp_path / "hosts").write_bytes("\r\n".join([*lines, "10.0.0.1\t3", "plain"]).encode())
    assert read_hosts(tmp_path / "hosts") == [
        Machine("ann@big", 8, 2 * 10**9),
        *(Machine(name, 4) for name in ("n08", "n09", "n10")),
        Machine("pbs", 2),
        Machine("10.0.0.1", 3),
        Machine("plain"),
    ]


@pytest.mark.parametrize("line", ["-v", "a;b", "a slots=0", "a gpus=2", "a b", "n[1-99999999]"])
def test_a_bad_line_in_a_hosts_file_is_named(tmp_path, line):
    (tmp_path / "hosts").write_text(f"good\n{line}\n")
    with pytest.raises(ClusterError, match="hosts, line 2: "):
        read_hosts(tmp_path / "hosts")


@pytest.mark.parametrize(
    ("text", "machines"),
    [
        ("n[08-09,12]:4", [Machine(name, 4) for name in ("n08", "n09", "n12")]),
        ("r[1-2]n[1,3]", [Machine(name) for name in ("r1n1", "r1n3", "r2n1", "r2n3")]),
        ("a, b[1,2] slots=2", [Machine(name, 2) for name in ("a", "b1", "b2")]),
        ("a slots=22\nb 8 64 GB", [Machine("a", 22), Machine("b", 8, 64 * 10**9)]),
        ("a slots=8 max_slots=16", [Machine("a", 8)]),
        ("a : 8  Mem = 200 GB", [Machine("a", 8, 200 * 10**9)]),
        ("a\nA cores=2 memory=1GB", [Machine("a", 3, 10**9)]),
    ],
)
def test_the_notations_of_slurm_and_mpi_are_read(tmp_path, text, machines):
    (tmp_path / "hosts").write_text(text)
    assert read_hosts(tmp_path / "hosts") == machines


@pytest.mark.parametrize(
    ("line", "complaint"),
    [
        ("a,64", "'64' is not a machine's name"),
        ("a memory=200", "add a unit"),
        ("a slots=22022", "the most is 4096"),
        *((f"a:{port}", "could be a port") for port in (22, 80, 443, 2222, 22022)),
        ("a 2222", "could be a port"),
        ("a:81 slots=8", "cannot both be the slots"),
        ("Our cluster", "`#` before a title"),
        ("host port\na 80", "'port' is not understood"),
        ("a[1-999]b[1-999]c[1-999]", "limited to 10000"),
        ("a[1-999999999]", "limited to 10000"),
    ],
)
def test_a_doubtful_line_is_refused(tmp_path, line, complaint):
    (tmp_path / "hosts").write_text(line)
    with pytest.raises(ClusterError, match=f"line 1: .*{complaint}"):
        read_hosts(tmp_path / "hosts")


@pytest.mark.parametrize(
    "title",
    ["Machines", "HOSTNAMES", "Hosts:", "Lab machines:", "[lab]", "Basin\n=====", "host\tslots"],
)
def test_a_title_is_no_machine(tmp_path, capsys, title):
    (tmp_path / "hosts").write_text(f"{title}\n\nhost 2\nnodes\n")
    assert read_hosts(tmp_path / "hosts") == [Machine("host", 2), Machine("nodes")]
    assert "line 1: took" in capsys.readouterr().err


def test_nodes_are_spread_evenly_and_share_all_of_a_machines_slots(tmp_path):
    cluster = Cluster(tmp_path)
    cluster.save(Settings(launcher="ssh", heads=[HeadPlan("head0")]))
    first = plan(cluster, Wishes(hosts=[Machine("a", 5)]))
    assert [(node.machine, node.slots) for node in first.nodes] == [("a", 3), ("a", 2)]
    cluster.save(replace(cluster.settings(), nodes=first.nodes))
    hosts = [Machine(name) for name in "abc"]
    assert [node.machine for node in plan(cluster, Wishes(hosts=hosts)).nodes] == list("aabc")
    more = plan(cluster, Wishes(hosts=hosts, nodes=7))
    assert [node.machine for node in more.nodes] == list("aabcbca")


def test_members_that_crowded_into_a_small_allocation_spread_out_again(tmp_path, monkeypatch):
    cluster = Cluster(tmp_path / "cluster")
    monkeypatch.setattr(SlurmLauncher, "check_free", lambda self: None)
    placed = []
    for job, names in enumerate(["abcd", "c", "cdef"]):
        granted = str(job), [Machine(name) for name in names]
        monkeypatch.setattr(plans, "allocation", lambda granted=granted: granted)
        cluster.save(plan(cluster, Wishes(slurm=True, tls=False)))
        placed.append("".join(node.machine for node in cluster.settings().nodes))
    assert placed == ["abcd", "cccc", "cdef"]
