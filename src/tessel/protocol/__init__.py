"""What Tessel's processes say to each other, as named messages. Nothing here unpickles."""
