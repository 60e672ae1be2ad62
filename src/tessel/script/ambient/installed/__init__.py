"""The script's side of `ambient.installed`: finding its steps, and keeping at home what needs it.

`gating.library_calls` says which of the user's statements to watch, `watching` surveys a library
around each, `history` keeps the steps, and `homes` decides which calls must run in the script.
"""
