"""The quick way up the stack finds what the way through frame objects does."""

import sys

from tessel.cpython._calling import nearest, nearest_is_true, place_of


def test_both_ways_up_the_stack_agree():
    by_place, answers = {}, []

    def ask():
        answers.append((nearest_is_true(by_place), found := nearest(sys._getframe(1), by_place)))
        if found is not True:  # The next frame out is not known yet.
            by_place[place_of(found)] = found.f_code.co_name == "outermost" or None

    def inner():
        yield sorted([0], key=lambda _: ask())  # A generator, and compiled code, lie between.

    def outermost():
        for _ in range(30):
            next(inner())

    outermost()
    # A call may move to another instruction, as the interpreter specializes its code.
    assert [quick for quick, _ in answers] == [found is True for _, found in answers]
    assert not answers[0][0] and answers[-1][0]
