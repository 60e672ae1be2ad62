"""What is at a path, as bytes that can be stored and compared."""
