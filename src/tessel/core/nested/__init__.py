"""The master's part in calls inside a task. See `tessel.worker.nested`."""
