"""What a failure costs."""
