"""State that no argument carries: the process's own, and what libraries keep."""
