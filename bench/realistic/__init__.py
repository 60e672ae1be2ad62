"""Ensembles as their users would write them, timed against an ideal scheduler."""
