"""Messages, framing and authenticated connections. Nothing here unpickles."""
