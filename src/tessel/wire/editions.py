"""Which release began a job. Its later runs must make the same calls, to match its records."""

#: A note that every job has from its first batch on, unless it began under 0.3.0 or earlier.
EDITION = "edition"
#: That note in a new job. Release 0.3.1 wrote 1.
LATEST_EDITION = b"2"
