"""The steps that the script has taken, as each call carries them."""

import re
from typing import NamedTuple

#: Kinds of step. A `with` block that has ended leaves none, unless there were others inside it.
CALL, ENTER, EXIT = "call", "enter", "exit"
#: Found in the name of a function that seeds, or of its parameter.
SEEDS = re.compile("seed|srand|rng|random_?state", re.IGNORECASE)


class Step(NamedTuple):
    kind: str
    data: bytes  #: Encoded: the way to what it calls and on through that call, and the patches.
    package: str
    line: str  #: For messages.
    definitions: tuple[str, ...] = ()  #: Keys of the user's functions and classes in it.
    is_sure: bool = True  #: False if it was given data, and may only have filled a cache.
    may_seed: bool = False
    slot: str = ""  #: If it only stores one value: where. A later such step takes its place.
    seeds: bool = False  #: Whether it seems to, by its name or its reach.


#: In the script. Whoever changes it calls `hooks.state_changed`.
taken: list[Step] = []
