"""Authenticated connections, a cluster's directory, and the heads' client."""
