def listed() -> bytes:
    """Return three words for each live block: its start, its size, and whether it was adopted."""

def words_within(data: memoryview, low: int, high: int, /) -> list[int]: ...
def adopt(start: int, size: int, /) -> None:
    """Enter a block that exists already."""

def allocate(size: int, /) -> int: ...
def release(start: int, /) -> None: ...
def hook_for(name: str, /) -> int:
    """Return the address of what stands in for an imported function, or 0."""

def meeting_places() -> bytes:
    """Return the addresses of the conditions and semaphores that libraries have used."""

def set_own_pages(size: int, /) -> None:
    """Give each new block whole pages of this size, or no longer if it is 0."""

def set_new(address: int, /) -> None:
    """Say where C++'s own `operator new` is."""
