"""A head: the door to the records, and the list of who is alive. It does nothing per task."""
