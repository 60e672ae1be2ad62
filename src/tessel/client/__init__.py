"""What all parts of the script's process share: its line to the master, futures and options."""
