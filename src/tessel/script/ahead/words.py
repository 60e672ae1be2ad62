"""What a spine tells the script."""

import enum
import struct

from tessel.protocol import ahead

_FORM = struct.Struct("<BIQ")


class Word(enum.IntEnum):
    CHAIN = 0  #: Each turn of a loop needs the last. The count is as for `DONE`.
    DONE = 1  #: The script's own spine ends, with calls made in so many turns.
    #: The digest of the first call of the loop's next turn, if the present one is left, or carried.
    LEFT, CARRIED = 2, 3
    CHANGED = 4  #: The rest of a turn changes the process, and a lookout goes on as the spine.


def write(word: Word, habit: int, count: int = 0) -> ahead.Word:
    return ahead.Word(_FORM.pack(word, habit, count))


def read(data: bytes) -> tuple[Word, int, int]:
    """A scout runs the user's code, and so may have sent anything. No loop has the number -1."""
    if len(data) != _FORM.size or data[0] >= len(Word):
        return Word.DONE, -1, 0
    word, habit, count = _FORM.unpack(data)
    return Word(word), habit, count
