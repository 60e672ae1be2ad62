"""The tally of the script's standard output. See `printed.c`."""

import ctypes

from tessel.intercept.preload import loaded


class Tally(ctypes.Structure):
    """All that has been shown, and how many of the spool's bytes it would have seen."""

    _fields_ = [
        (name, ctypes.c_uint64)
        for name in ("length", "checksum", "spooled", "is_spooling", "writers")
    ]

    def count(self, data: bytearray) -> None:
        if data:
            _library.tessel_count_printed(bytes(data), ctypes.c_size_t(len(data)))


_library = loaded()
tally = Tally.in_dll(_library, "tessel_printed")
