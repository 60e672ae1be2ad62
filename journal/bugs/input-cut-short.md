# An input that changed as it was read could kill the script

**Found by** a model-run review of the code. It was read, and not seen.

**How it showed.** If another program shortened a large input, the script would die of SIGBUS. A file that vanished from a
folder between its listing and its reading was an error.

**Cause.** Large files were mapped.

**Fix.** Outside workers they are read in pieces, and a short read is an error that names the file. Vanished files are left out.

**Test.** `tests/files/test_sharing_folders.py`, for both.

**Cost.** One more copy in memory for each pass over a large input.
