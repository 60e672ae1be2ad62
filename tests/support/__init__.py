"""Helpers that drive Tessel from outside, as a user does: by its commands and by scripts."""
