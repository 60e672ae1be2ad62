"""What each run leaves for people to look up later, when the job and its cluster may have gone.

A job's *logbook* is a folder in the `TESSEL_HOME` of the account that ran it, so the file system
keeps it from other accounts. Each run's master adds to it. No run ever reads one, so a logbook that
is lost or damaged changes no answer. See `journal/logbooks.md`.
"""
