"""The error for what a user can put right."""


class ClusterError(RuntimeError):
    """Something that the user must put right. The text says what."""
