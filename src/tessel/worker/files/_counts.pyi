def count_names(folder: str, /) -> int:
    """Do as `len(os.listdir(folder))`."""

def has_open_file() -> bool:
    """Return False only if this process has nothing open that could lie in a task's files."""
