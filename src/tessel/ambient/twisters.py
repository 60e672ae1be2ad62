"""What a generator's state shows of seedings that nobody watched."""

import _random
import itertools
import sys
from typing import Any

_WORDS, _MASK = 624, 2**32 - 1
_FIRST_WORD = 2**31  # Of a state that Python has just seeded, from any key.
_MOST_ROUNDS = 4096
_LEAST_ENTROPY = 2**96  # NumPy takes 128 bits.


def is_seeded(generator: Any) -> bool | None:
    """Return False if it has the system's entropy, and None if nothing shows."""
    if isinstance(generator, _random.Random):
        return _is_pythons_seeded(generator)
    module = sys.modules.get("numpy.random")
    is_numpys = module and isinstance(generator, module.BitGenerator)
    return _is_numpys_seeded(module, generator) if is_numpys else None


def _is_pythons_seeded(generator: _random.Random) -> bool | None:
    """Undo the two passes that mix a key into the state. A key that someone chose repeats there."""
    *words, position = _random.Random.getstate(generator)
    if (words[0], position) != (_FIRST_WORD, _WORDS):
        return None
    plain = [19_650_218]
    for at in range(1, _WORDS):
        plain.append(_spread(plain[-1], 1_812_433_253) + at & _MASK)
    mixed = [(w + at ^ _spread(words[at - 1], 1_566_083_941)) & _MASK for at, w in enumerate(words)]
    key = [
        w - (plain[at] ^ _spread(mixed[at - 1], 1_664_525)) & _MASK for at, w in enumerate(mixed)
    ]
    return (key[-2], key[-1]) in itertools.pairwise(key[:-1])


def _spread(word: int, factor: int) -> int:
    return (word ^ word >> 30) * factor


def _is_numpys_seeded(module: Any, bits: Any) -> bool | None:
    """It keeps its entropy until `seed` is called. After `set_state` it has left that stream."""
    entropy = getattr(bits.seed_seq, "entropy", None)
    if type(entropy) is not int or entropy < _LEAST_ENTROPY:
        return True
    if type(bits) is module.MT19937:
        again, words = module.MT19937(bits.seed_seq), bits.state["state"]["key"].tobytes()
        for _ in range(_MOST_ROUNDS):
            if again.state["state"]["key"].tobytes() == words:
                return False
            again.random_raw(_WORDS)
    return None
