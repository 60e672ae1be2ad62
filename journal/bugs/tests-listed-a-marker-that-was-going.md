# A test's listing met a marker that was being removed

- **Found by** CI: `tests/files/test_large_files.py::test_a_file_that_several_calls_write_stays_in_the_stores[sync("often")]`.
- **Showed** as a `FileNotFoundError` for `.tessel-undo-marker-*`, in the tests' own `read_files`.
- **Cause.** The script replaces a file that it has made, so `log.c` puts the marker in place. It ends by `os._exit`. The watcher, which
  outlives it, finds that no older file was updated, and removes the marker. `read_files` listed the name before that, and took its
  status after. Tessel did no wrong.
- **Wrong guess.** That `History._kept` had kept a version too long. The traceback has nothing of that.
- **Fix.** `read_files` leaves out one of Tessel's own hidden names if it goes during the listing, as it would a moment later. One that
  stays is still listed, and any other name that goes is still an error.
