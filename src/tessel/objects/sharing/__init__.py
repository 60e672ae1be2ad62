"""Objects that are one line by line, and copies here."""
