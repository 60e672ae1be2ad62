"""The faults. Each is a function of a `Turn`, and has been undone by the time that it returns.

Several happen at once, within the failure model: each first claims what it will harm. A fault that
loses a node's disk claims "disks", and waits until all that is done has two copies again.
"""
