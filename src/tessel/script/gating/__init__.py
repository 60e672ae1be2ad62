"""The gate: loading the user's code with hooks in it, so that futures don't give themselves away.

`loader` compiles it, `rewrite` and its helpers put the hooks in, and `gate` is what they call. The
parts that lower packages need too are in `tessel.usercode.gating`.
"""
