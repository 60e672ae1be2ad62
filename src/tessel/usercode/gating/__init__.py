"""Rewriting the user's code, so that futures don't give themselves away."""
