from typing import Any

def changed(objects: list[Any], marks: bytearray, /) -> list[int]:
    """Return the indexes of those that hold other objects than last time, and update the marks.

    The caller must keep alive what they held. The list may have grown.
    """
