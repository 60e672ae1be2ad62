"""What a report's length says about its task's undeclared files.

The master never opens a report, yet must know which tasks used such files, in a resumed job too.
The ledger has the length of every version already, so reports are padded to say it that way.
"""

#: A tag is 0, or USED with any of the others. TOOK is for a use of files that it was given.
WROTE, TOOK, USED = 1, 2, 28
_MODULUS = 32
_OLDEST, _NEWEST, _CARRIED_BYTES = 4, 12, 32 * 2**20


def tag_of(size: int) -> int:
    return size % _MODULUS if size & USED == USED else 0


def padding(size: int, tag: int) -> bytes:
    """Return what to add to a report of this size, to give it the tag."""
    return b"" if tag_of(size) == tag else bytes((tag - size) % _MODULUS)


def to_carry(sizes: dict[int, int]) -> list[int]:
    """Choose which writers' tickets a task hands on to its readers, given the size of each.

    The first may be a set-up's, and the latest are the likeliest to be wanted next.
    """
    tickets = sorted(sizes)
    del tickets[_OLDEST:-_NEWEST]
    return sorted(within(tickets[:1] + tickets[:0:-1], sizes, _CARRIED_BYTES))


def within(tickets: list[int], sizes: dict[int, int], room: int) -> list[int]:
    chosen = []
    for ticket in tickets:
        if sizes[ticket] <= room:
            chosen.append(ticket)
            room -= sizes[ticket]
    return chosen
