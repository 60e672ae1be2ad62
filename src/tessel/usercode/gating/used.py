"""What the hooks in the user's code have seen it use."""

#: The package and name of each installed function and class that the script has used.
libraries_used: set[tuple[str, str]] = set()
