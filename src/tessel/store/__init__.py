"""Packs on disk, and their transfer between members."""
