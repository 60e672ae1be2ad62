"""The realistic ensembles run tiny and right, and their yardstick measures what it says."""

import pytest

from bench.clusters import BenchmarkFailed
from bench.realistic.__main__ import main
from bench.realistic.ideal import Ideal, graph, ideal
from bench.realistic.runs import Answer
from bench.realistic.table import ENSEMBLES, Flow


@pytest.mark.parametrize("name", [name for name, one in ENSEMBLES.items() if one.peer != "dask"])
def test_gives_the_oracles_answer(name, capsys):
    failed = main([name, "--slots=4", "--size=3", "--steps=3", "--scale=0.01"])
    printed = capsys.readouterr().out
    assert not failed, printed
    assert "  right: " in printed


@pytest.mark.parametrize(
    "wrong",
    [
        Answer("a\nc\n", {"x": "1"}),
        Answer("a\nb", {"x": "1"}),
        Answer("a\nb\n", {"x": "2"}),
        Answer("a\nb\n", {}),
        Answer("a\nb\n", {"x": "1", "run": "folder"}),
    ],
)
def test_any_difference_is_a_wrong_answer(wrong):
    with pytest.raises(BenchmarkFailed, match="WRONG ANSWER"):
        wrong.check(Answer("a\nb\n", {"x": "1"}))


def test_three_chains_on_two_slots():
    calls = [
        {"task": "step", "loops": {"member": member}, "work": 0.5, "sleep": 0.25}
        for member in (0, 0, 1, 1, 2, 2)
    ]
    flows = {"step": Flow(("state {member}",), ("state {member}",))}
    assert ideal(graph(calls, flows, scale=2), slots=2) == Ideal(
        program_order=4, longest_chain=3, work_per_slot=3, critical_path=2
    )
