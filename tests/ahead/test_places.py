"""Which turn a call is in, as the hooks and the frames tell. No cluster is needed for that."""

import ast
import sys
import textwrap

import pytest

from tessel.script.ahead.frames import outside_tessel
from tessel.script.ahead.habits import Habit, Record, Rung
from tessel.script.ahead.roles import catcher_of
from tessel.script.ahead.stack import Stack
from tessel.script.gating import loader
from tessel.usercode.gating import sources, turns


class Skip(BaseException):
    pass


class Follower:
    """Notes each call's turns and place, and can leave a turn as a spine does."""

    def __init__(self, skips=lambda *words: False):
        self.stack, self.skips, self.catcher = Stack(), skips, None
        self.counts, self.places = {}, {}

    def call(self, *words):
        self.stack.follow(outside_tessel(frame := sys._getframe(1)), (0, 0))
        self.places[words] = self.stack.place_call(frame.f_lineno)
        self.counts[words] = tuple(turn.loop.count for turn in self.stack.turns[1:])
        if self.skips(*words):
            self.catcher = catcher_of(self.stack.turns[-1], frame)
            raise Skip
        return 1

    def on_turn(self, loop, frame):
        if depth := self.stack.depth_of(loop, frame):
            self.stack.turn(depth, (0, 0))

    def on_end(self, loop, frame):
        if depth := self.stack.depth_of(loop, frame):
            self.stack.cut(depth)

    def catches(self, loop, frame):
        return self.catcher == (frame, loop)


@pytest.fixture
def follow(monkeypatch, tmp_path):
    monkeypatch.setattr(turns, "IS_ON", True)
    monkeypatch.setattr(turns.clauses, "are_live", True)
    # The test's own frames must not count as the user's.
    monkeypatch.setattr(sources, "is_users", lambda file: file.startswith(str(tmp_path)))
    monkeypatch.setattr("tessel.script.ahead.frames._spots", {})

    def run(text, **how):
        file, text, follower = str(tmp_path / "script.py"), textwrap.dedent(text), Follower(**how)
        monkeypatch.setattr(turns, "listener", follower)
        monkeypatch.setitem(sources.texts, file, text)
        tree = ast.parse(text)
        turns.add_hooks(tree, turns.choose(tree))
        follower.names = {"call": follower.call}
        exec(loader.bind(compile(tree, file, "exec")), follower.names)
        return follower

    return run


TWO_BY_TWO = {
    "for": """
        for a in range(2):
            for b in range(2):
                call(a, b)
        """,
    "one line": """
        for a in range(2): [call(a, b) for b in range(2)]
        """,
    "while": """
        a = 0
        while a < 2:
            b = 0
            while b < 2:
                b += call(a, b)
            a += 1
        """,
    "function": """
        def member(a):
            for b in range(9):
                call(a, b)
                if b == 1:
                    return
        {a: member(a) for a in range(2)}
        """,
    "recursion": """
        def descend(*path):
            for step in range(2):
                call(*path, step) if path else descend(step)
        descend()
        """,
    "generator expression": """
        sum(sum(call(a, b) for b in range(2)) for a in range(2))
        """,
    "generator": """
        def members():
            for a in range(2):
                for b in range(2):
                    yield call(a, b)
        list(members())
        """,
    "map": """
        def member(a):
            return sorted(range(2), key=lambda b: call(a, b))
        list(map(member, range(2)))
        """,
    "library": """
        import pandas
        def member(a):
            return pandas.Series([0, 1]).apply(lambda b: call(a, b)).sum()
        for a in range(2):
            member(a)
        """,
}


@pytest.mark.parametrize("shape", TWO_BY_TWO)
def test_each_call_is_in_its_own_turns(follow, shape):
    follower = follow(TWO_BY_TWO[shape])
    assert follower.counts == {(a, b): (a, b) for a in range(2) for b in range(2)}
    assert [*follower.places.values()] == sorted(set(follower.places.values()))


def test_a_function_that_the_script_calls_itself_is_no_loop(follow):
    text = """
        class Model:
            def step(self):
                call("method")
        def twice(function):
            function("first"), function("second")
        def each(word):
            call(word)
        Model().step()
        twice(each)
        """
    assert follow(text).counts == {("method",): (), ("first",): (), ("second",): ()}


def test_a_loop_that_reads_a_generator_is_in_the_generators_turns(follow):
    text = """
        def members():
            for a in range(3):
                yield call(a, "made")
        for a, _ in enumerate(members()):
            call(a, "read")
        """
    assert follow(text).counts == {(a, b): (a,) for a in range(3) for b in ("made", "read")}


SKIPPED = {
    "for": "for a in range(3):\n  BOTH",
    "handlers": "for a in range(3):\n  try: BOTH\n  except Exception: break",
    "comprehension": "def member(a):\n  BOTH\n[member(a) for a in range(3)]",
    "map": "def member(a):\n  BOTH\nlist(map(member, range(3)))",
    "generator": "def members():\n  for a in range(3):\n    BOTH\n    yield\nlist(members())",
}


@pytest.mark.parametrize("shape", SKIPPED)
def test_places_do_not_depend_on_the_calls_that_were_skipped(follow, shape):
    text = SKIPPED[shape].replace("BOTH", "call(a, 'first'), call(a, 'second')")
    whole = follow(text).places
    skipping = follow(text, skips=lambda a, _: a < 2).places
    assert set(skipping) == {(0, "first"), (1, "first"), (2, "first"), (2, "second")}
    assert skipping.items() <= whole.items()


def test_following_keeps_no_variable_alive(follow):
    text = """
        import weakref
        class Thing: pass
        def member():
            thing = Thing()
            for a in range(2):
                call(a)
                return weakref.ref(thing)
        is_gone = member()() is None
        """
    assert follow(text).names["is_gone"]


def test_a_stack_that_is_cleared_watches_no_loop(follow):
    follower = follow("for a in range(2): call(a)")
    (loop,) = follower.stack._watched
    follower.stack.clear()
    assert not loop.is_watched


def test_code_with_all_the_blocks_that_python_allows_still_compiles(follow):
    lines = [f"{' ' * depth}for x{depth} in [0]:" for depth in range(20)]
    assert follow("\n".join([*lines, f"{' ' * 20}call()"])).counts == {(): ()}


def test_a_loop_climbs_only_if_it_is_wrong_about_as_often_as_right():
    habit = Habit(1, may_end=False, is_hidden=False)
    for _ in range(10):
        habit.credit(), habit.credit()
        assert not habit.strike()
    assert habit.strike()
    assert habit.rung is Rung.CARRY
    assert habit.strike()
    assert habit.rung is Rung.CHAIN


def test_a_chain_is_tried_again_ever_more_seldom():
    habit, tries = Habit(1, may_end=False, is_hidden=False, rung=Rung.CHAIN), []
    for turn in range(400):
        habit.note_chained_turn(is_idle=True)
        if habit.rung is not Rung.CHAIN:
            tries.append(turn)
            habit.strike()
    assert tries == [4, 21, 86, 343]


def test_a_line_is_trusted_again_once_its_calls_are_wanted():
    record = Record()
    assert [record.note_wasted(7) for _ in range(8)].count(True) == 1
    assert record.is_unlikely(7)
    assert not record.is_doubtful(8)
    for _ in range(20):
        record.note_made(7)
    assert not record.is_doubtful(7)
