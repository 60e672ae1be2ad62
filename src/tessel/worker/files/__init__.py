"""What a task sees of files, and what it leaves. `sandbox` is the way in."""
