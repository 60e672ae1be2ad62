"""Studies with real arithmetic, beside the same cut up by hand."""
