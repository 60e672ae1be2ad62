"""`tessel recover` is final."""

import shutil

import pytest

from tessel.head.return_rules import Start, Wait, decide, sponsors
from tessel.launch.etcd import find_etcd
from tessel.protocol.heads import Standing
from tests.cluster.heads import Heads, kill, members, refusal
from tests.cluster.test_head_disks import Ledger
from tests.support.clusters import running_cluster
from tests.support.commands import TESSEL, Command, tessel, wait_until
from tests.support.scripts import write_files


def test_heads_that_were_given_up_rejoin_and_never_outvote_the_recovered_one(etcd, tmp_path):
    with Heads(tmp_path, 3) as heads:
        heads.start().wait_ready().kill(0)
        for _ in range(2):  # Their logs get later terms.
            heads.kill(1, 2)
            heads.start(1, 2)
            for number in 1, 2:
                heads.wait_for_problem(number, "waits for head0")
            tessel("recover", "--cluster", heads.cluster.path)
            heads.wait_ready()
        heads.kill()
        for number in 1, 2:
            shutil.copytree(heads.disk(number), tmp_path / f"old{number}")
        heads.start(0).wait_for_problem(0, "tessel recover")
        tessel("recover", "--cluster", heads.cluster.path, "--from", "head0")
        ledger = Ledger(heads.wait_ready())
        ledger.append()
        heads.kill()
        heads.start()
        ledger.check()
        heads.kill(1)
        shutil.rmtree(heads.disk(1))
        shutil.move(tmp_path / "old1", heads.disk(1))
        heads.kill()
        heads.start()
        ledger.check()


@pytest.mark.parametrize("survivor", [0, 1])
def test_a_recovery_keeps_all_that_the_head_had_and_so_do_those_that_join_it(
    etcd, tmp_path, survivor
):
    with Heads(tmp_path, 3) as heads:
        heads.start().wait_ready().kill(2)
        ledger = Ledger(heads)
        ledger.append()  # Both of the others have these, but have saved no commit of the last.
        heads.kill()
        heads.start(survivor).wait_for_problem(survivor, "tessel recover")
        tessel("recover", "--cluster", heads.cluster.path, "--from", f"head{survivor}")
        ledger.check()
        heads.start(1 - survivor, 2)
        ledger.check()


def test_a_log_of_an_earlier_generation_counts_as_none():
    old, recovered = Standing("waiting", (9, 900), True), Standing("waiting", (3, 5), generation=1)
    heads = {"a": recovered, "b": old, "c": old}
    assert decide("a", heads, None) is Start.ALONE
    assert isinstance(decide("b", heads, None), Wait)
    heads["a"] = Standing("serving", data="sound", generation=1)
    assert sponsors("b", heads) == ["a"]
    heads["a"] = Standing("waiting", None, generation=1)
    assert all("recover --from b" in decide(name, heads, None).reason for name in heads)
    serving = Standing("serving", data="sound")
    assert not sponsors("a", {"a": recovered, "b": serving, "c": serving})


RUINOUS = """#!/bin/bash
if [[ "$*" =~ --data-dir=([^ ]+).*--force-new-cluster ]] && mkdir {folder}/ruined; then
    rm -r "${{BASH_REMATCH[1]}}/member"
    exit 1
fi
exec {etcd} "$@"
"""


def test_a_recovery_that_ruins_the_last_disk_can_be_tried_again(etcd, tmp_path, monkeypatch):
    (program := tmp_path / "etcd").write_text(RUINOUS.format(folder=tmp_path, etcd=find_etcd()))
    program.chmod(0o700)
    monkeypatch.setenv("TESSEL_ETCD", str(program))
    with Heads(tmp_path, 3) as heads:
        heads.start().wait_ready().kill(2)
        ledger = Ledger(heads)
        ledger.append()
        heads.kill()
        heads.start(0).wait_for_problem(0, "tessel recover")
        tessel("recover", "--cluster", heads.cluster.path, "--from", "head0")
        wait_until(lambda: "is put back" in heads.commands[0].stderr, "the first try to fail")
        tessel("recover", "--cluster", heads.cluster.path, "--from", "head0")
        ledger.check()
        assert (heads.disk(0) / "etcd-before-recovery/member").is_dir()


def test_an_etcd_that_loses_writes_when_alone_is_not_recovered_with(etcd, tmp_path, monkeypatch):
    old = f'#!/bin/sh\n[ $1 = --version ] && echo etcd Version: 3.4.16 || exec {find_etcd()} "$@"\n'
    (program := tmp_path / "etcd").write_text(old)
    program.chmod(0o700)
    monkeypatch.setenv("TESSEL_ETCD", str(program))
    with Heads(tmp_path, 3) as heads:
        heads.start().wait_ready().kill()
        heads.start(0).wait_for_problem(0, "tessel recover")
        tessel("recover", "--cluster", heads.cluster.path, "--from", "head0")
        heads.wait_for_problem(0, "3.4.21 or later")


SLOW_COPY = """
    import os, sys, time
    if "tessel.cli.members" in sys.orig_argv:
        from tessel.head.etcd_member import EtcdMember

        def prepare_alone(member, at_full_speed=EtcdMember.prepare_alone):
            os.mkdir(hold := os.path.dirname(__file__) + "/hold")
            while os.path.exists(hold):
                time.sleep(0.02)
            at_full_speed(member)

        EtcdMember.prepare_alone = prepare_alone
"""


def test_up_waits_for_a_recovery_that_is_under_way(etcd, tmp_path, monkeypatch):
    write_files(tmp_path / "site", {"sitecustomize.py": SLOW_COPY})
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site"))
    with running_cluster(tmp_path / "c", 2, 1, ["--heads", "3"]) as cluster:
        there, before = ("--cluster", cluster.folder), members(cluster)
        cluster.down()
        for name in "head1", "head2":
            shutil.rmtree(before[name]["data_dir"])
        assert "recover --from head0" in refusal("up", *there)
        tessel("recover", *there, "--from", "head0")
        wait_until((hold := tmp_path / "site/hold").exists, "the recovery to begin")
        kill(members(cluster)["head1"])  # Its successor has not heard the order.
        with Command([TESSEL, "up", *there]) as up:
            up.wait_for(lambda: "--from" in members(cluster)["head1"]["problem"], "its complaint")
            hold.rmdir()
            assert up.wait() == 0, str(up)
