"""A seeded simulator that drives the real master, caretaker, node, store and records logic.

Time, the network, the workers and what survives a power cut are simulated. Packs are real files.
`python -m tests.simulator --help` runs many seeds.
"""
