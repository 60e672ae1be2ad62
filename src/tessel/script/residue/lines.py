"""Where the script is, as it uses something that tasks may have changed."""

from types import FrameType

from tessel.usercode.gating import sources


def users_line(frame: FrameType | None, stop: str = "\0") -> str:
    """Return the user's innermost line, or "" if a module whose name starts so comes first."""
    while frame is not None and not sources.is_users(frame.f_code.co_filename):
        if str(frame.f_globals.get("__name__")).startswith(stop):
            return ""
        frame = frame.f_back
    return f"{frame.f_code.co_filename}:{frame.f_lineno}" if frame else "a thread"
