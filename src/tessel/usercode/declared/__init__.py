"""Modes that a task's own signature does not show.

passed_on    those of the functions that it hands its arguments to: under a decorator, or nested
fields       those on the fields of its arguments
reads        what its code needs of a `Write` argument or a field's path, whatever the mode says
side_writes  what it changes in an argument that it seems only to read
widening     the single calls that need more than the others of their line
"""
