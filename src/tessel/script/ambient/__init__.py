"""What tasks leave changed in their processes, followed in program order."""
