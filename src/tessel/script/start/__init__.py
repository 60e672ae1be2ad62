"""How a run begins and ends: under `tessel run`, plain `python` or a notebook."""
