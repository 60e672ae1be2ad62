"""What a master decides: its window, placement, commits and copies. `master.py` is the way in.

Nothing here has a socket or a clock. `tessel.master` is the process that does.
"""
