"""The process as it was before the script's first line. Light, so that it can be imported then."""

import os

THREAD_VARIABLES = [f"{name}_NUM_THREADS" for name in ("OMP", "OPENBLAS", "MKL", "BLIS", "NUMEXPR")]

environment = dict(os.environ)
directory = os.getcwd()
