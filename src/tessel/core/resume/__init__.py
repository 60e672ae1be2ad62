"""Picking a job up from its ledger.

records    the ledger's done calls, loaded and found by fingerprint
levels     whether those of a release that had wrong answers are taken
skips      which of the script's calls take a record's results
reasons    telling the user why a call is not skipped
keeping    what a run with `--reuse` stores for the next
"""

from tessel.core.resume.records import load_packs
from tessel.core.resume.skips import Resume

__all__ = ["Resume", "load_packs"]
