"""What the script and its tasks print, in program order, and the progress line."""
