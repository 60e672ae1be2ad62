"""Rewriting the user's code, so that futures and private paths don't give themselves away."""
