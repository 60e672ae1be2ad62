"""The decisions that need no process."""

import itertools

import pytest

from tessel.head import caretakers
from tessel.head.return_rules import (
    Start,
    Wait,
    decide,
    should_drop_out,
    should_stand_down,
    sponsors,
)
from tessel.net.cluster import Cluster
from tessel.protocol.heads import Member, Members, Presence, Standing
from tessel.protocol.membership import Membership
from tessel.protocol.sizes import parse_size
from tests.support.commands import wait_until

LOG_ENDS = [None, (2, 5), (2, 9), (3, 6)]


def test_exactly_two_heads_start_and_the_latest_log_is_one_of_them():
    for ends in itertools.product(LOG_ENDS, repeat=3):
        heads = {
            name: Standing("waiting", end, True) for name, end in zip("abc", ends, strict=True)
        }
        starting = [name for name in heads if not isinstance(decide(name, heads, None), Wait)]
        if ends.count(None) > 1:
            assert not starting
        else:
            assert len(starting) == 2
            assert max(filter(None, ends)) in [heads[name].log_end for name in starting]


@pytest.mark.parametrize("third", [None, Standing("busy"), Standing("serving")])
def test_no_head_starts_before_it_knows_every_log(third):
    heads = {"a": Standing("waiting", (2, 5)), "b": Standing("waiting", (2, 5)), "c": third}
    assert isinstance(decide("a", heads, None), Wait)


def test_an_interrupted_first_start_is_carried_on():
    heads = {"a": Standing("waiting", (1, 3)), "b": Standing("waiting"), "c": Standing("waiting")}
    assert {decide(name, heads, None) for name in heads} == {Start.FOUND}


def test_a_member_stands_down_only_when_both_others_are_there_and_stopped():
    serving, waiting = Standing("serving"), Standing("waiting")
    for others in itertools.product([None, serving, waiting], repeat=2):
        heads = dict(zip("abc", (serving, *others), strict=True))
        assert should_stand_down("a", heads, None) == (others == (waiting, waiting))


def test_a_head_keeps_its_disk_until_both_others_have_passed_their_audit():
    sound, spare = Standing("serving", data="sound"), Standing("waiting", (2, 5))
    for doubtful in None, Standing("serving"), Standing("serving", data="damaged"):
        assert not sponsors("c", {"a": sound, "b": doubtful, "c": spare})
        assert sponsors("c", {"a": sound, "b": doubtful, "c": Standing("waiting")}) == ["a"]
    assert sponsors("c", {"a": sound, "b": sound, "c": spare}) == ["a", "b"]


def test_damaged_members_drop_out_one_at_a_time_and_only_if_others_can_go_on():
    sound, damaged = (Standing("serving", data=data) for data in ("sound", "damaged"))
    able, unable = [sound, Standing("waiting", (2, 5))], [damaged, Standing("waiting"), None]
    for third in able + unable:
        heads = {"a": damaged, "b": damaged, "c": third}
        assert [name for name in heads if should_drop_out(name, heads)] == ["a"] * (third in able)


def presence(name, started=1.0):
    return Presence(Member(name, "machine", ("host", int(started)), 1, 1), started, 1, "data")


def names(membership):
    return "".join(member.name for member in membership.members())


def test_a_restarted_head_does_not_look_like_lost_nodes():
    membership = Membership()
    membership.update("head", Members([presence("a"), presence("b")], [], True))
    assert not membership.lose("head")
    membership.update("head", Members([], [], False))
    membership.update("head", Members([presence("a")], [], False))
    assert names(membership) == "ab"
    assert membership.update("head", Members([], [], True))
    assert names(membership) == "a"


def test_a_node_lives_while_any_head_sees_it_and_its_newest_self_counts():
    membership = Membership()
    membership.update("one", Members([presence("a", started=2)], [], True))
    assert not membership.update(
        "two",
        Members(
            [
                presence("a"),
            ],
            [],
            True,
        ),
    )
    assert not membership.update("two", Members([], ["a"], True))
    assert membership.members() == [presence("a", started=2).member]
    assert membership.lose("one")
    assert names(membership) == ""


def test_a_caretaker_is_due_after_a_grace_and_again_when_members_change(monkeypatch, tmp_path):
    class Finished:
        def poll(self):
            return 0

    now = 0.0
    monkeypatch.setattr(caretakers.time, "monotonic", lambda: now)
    monkeypatch.setattr(caretakers, "start_child", lambda command: Finished())
    keepers = caretakers.Caretakers(Cluster(tmp_path))
    assert keepers.due({"job"}, changes=1) == keepers.due({"job"}, changes=2) == []
    now += caretakers.GRACE_SECONDS
    assert keepers.due({"job"}, changes=2) == ["job"]
    keepers.start("job", changes=2)
    assert keepers.due({"job"}, changes=2) == []
    assert keepers.due({"job"}, changes=3) == ["job"]
    keepers.start("job", changes=3)
    assert keepers.due({"job"}, changes=3) == []
    now += caretakers.ROUTINE_SECONDS
    assert keepers.due({"job"}, changes=3) == ["job"]


def test_a_caretaker_that_a_signal_has_stopped_is_replaced(tmp_path, monkeypatch):
    monkeypatch.setattr(caretakers, "GRACE_SECONDS", 0)
    monkeypatch.setattr(caretakers, "RETRY_SECONDS", 0)
    keepers = caretakers.Caretakers(Cluster(tmp_path))
    keepers._command = ["sh", "-c", "kill -STOP $$"]
    assert keepers.due({"job"}, changes=1) == ["job"]
    keepers.start("job", changes=1)
    try:
        wait_until(lambda: keepers.due({"job"}, changes=1), "another pass")
    finally:
        keepers.close()


@pytest.mark.parametrize(
    ("text", "size"),
    [
        ("64MB", 64 * 10**6),
        (" 1.5 gib ", 3 * 2**29),
        ("8G", 8 * 10**9),
        ("12", 12),
        (2e9, 2 * 10**9),
    ],
)
def test_sizes(text, size):
    assert parse_size(text) == size


@pytest.mark.parametrize("text", ["", "MB", "-1GB", "8 gigs", "1,5GB", -1, float("nan")])
def test_what_is_not_a_size_is_named(text):
    with pytest.raises(ValueError, match="is not a size"):
        parse_size(text)
