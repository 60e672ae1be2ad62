# The sweep, and the end of a sum

See `core/sweeps.py`.
