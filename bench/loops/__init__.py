"""Ensemble loops as researchers write them."""
