"""What an adopted call costs the script: `python -m bench.adoption`."""
