"""Only code that tests for a NaN's identity changes how NaNs travel, and so fingerprints."""

import pytest

from tessel.values.literals import tests_nan as has_test


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("good = [x for x in results if x is not np.nan]", True),
        ("print(f'{np.nan in results:>5}')", True),
        ("results.count(math.nan)", True),
        ("x = np.nan  # The result is nan for dry cells.", False),
        ("print(f'{x:.2f} is nan', 'it is np.nan')", False),
        ("x is nan (", False),
    ],
)
def test_comments_and_strings_do_not_count(text, expected):
    assert has_test(text) == expected
