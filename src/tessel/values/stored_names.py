"""The names that Tessel's own modules have in stored values and in calls' fingerprints.

They are part of those formats. A module that a value can name keeps its name here when it moves.
"""

STORED = {
    "tessel.objects.layout": "tessel.script.layout",
    "tessel.usercode.modes": "tessel.script.modes",
}
MODULES = {stored: module for module, stored in STORED.items()}
