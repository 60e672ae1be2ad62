"""The master's compiled loops, and the sets that it keeps in columns."""

import random

import pytest

from tessel.core._fingerprints import without_old_files
from tessel.core._walks import Walks
from tessel.core.extents import Extents
from tessel.core.reporting import Reporting
from tessel.core.tables import Arguments, Edges, Tasks, Versions
from tessel.protocol.endings import without
from tessel.protocol.work import OLD_SIZES, OLD_SIZES_FOUND, REPLACING, REPLACING_DIGITS

_SCRAPS = b"\0", b"<", b">", b" ", b"7", b"f", b"\0<replacing ", b"\0<sizes ", b"9" * 30, b"text"


def test_fingerprints_leave_out_what_the_patterns_of_stored_ledgers_did():
    luck, shortened = random.Random(0), 0

    def scraps():
        return b"".join(luck.choices(_SCRAPS, k=luck.randrange(5)))

    for _ in range(30_000):
        text = scraps() + luck.choice([REPLACING % b"1", REPLACING % b"3a", b""])
        claimed = max(0, len(text) + luck.choice([0, 0, 0, -1, 1, 40]))
        text += luck.choice([OLD_SIZES % (claimed, luck.choice([b" ", b" 12 ", b""])), scraps()])
        size = max(0, len(text) + luck.choice([0, 0, 300, -2]))
        given = scraps() + size.to_bytes(4, "little")[luck.choice([0, 0, 2]) :] + text + scraps()
        expected = given
        if REPLACING_DIGITS.search(given):
            expected = REPLACING_DIGITS.sub(b"", bare := without(OLD_SIZES_FOUND, given))
            shortened += bare != given
        assert without_old_files(given) == expected, given
    assert shortened > 1000


def test_reporting_tasks_come_in_program_order():
    luck, reporting, model = random.Random(0), Reporting(Tasks()), set()
    for _ in range(3000):
        rows = luck.sample(range(1, 2000), luck.choice([1, 3, 200]))
        if luck.random() < 0.3:
            reporting.update(rows + rows[:1])
            model.update(rows)
        else:
            rows = luck.choice([rows, sorted(model)[: len(rows)]])
            reporting.discard(rows)
            model.difference_update(rows)
        end, most = luck.randrange(1, 2100), luck.choice([1, 5, 500])
        assert reporting.earliest(most, end) == [row for row in sorted(model) if row < end][:most]
        assert reporting.first(end) == min([end, *model])
        assert bool(reporting) == bool(model) and (end in reporting) == (end in model)


def test_walks_stay_inside_their_tables_and_follow_them_as_they_grow():
    versions = Versions()
    walks = Walks(Tasks(), versions, Edges(), Arguments(), Extents())
    for stray in (
        lambda: walks.acquire([10**6]),
        lambda: walks.inputs_of([-5]),
        lambda: walks.place([(10**6, 0, 0, 1, 1)], 1, set()),
        lambda: walks.write_calls(1, [(0, 0, bytes(10**6), [], 1)]),
    ):
        with pytest.raises(IndexError):
            stray()
    versions.reserve(10**6 + 1)
    assert walks.acquire([10**6, -3]) == [-3]
    assert versions.references[10**6] == 1
