"""The main job on modelled nodes. See `__main__`."""
