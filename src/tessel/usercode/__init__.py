"""The user's code: its modes, its call sites, and the hooks that are written into it."""
