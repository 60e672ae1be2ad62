"""The process that runs one job: the sockets, clock and files around `tessel.core`."""
