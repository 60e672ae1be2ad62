"""Jobs that releases 0.1.0 to 0.3.2 left unfinished. Only this package reads their journals.

journals    what those releases stored about a run's changes
converting  turning that into a stopped run's log, or saying why it cannot be
doubts      the changes that they did not note
"""
