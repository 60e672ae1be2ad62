# A table that Polars read and rewrote was updated twice on a resume

- **Found by** a model-run test of the client: `polars_table_updated_twice`.
- **Showed:** `read_csv(p)`, new rows, `write_csv(p)`, a stop and a resume gave those rows twice.
- **Cause:** Polars opens files on its own threads, which raise no events.
- **Fix:** It looks at the path on the script's thread first: by `statx` to read, and by `stat` under `sink_*` to write. Those looks count as the openings (`files/threaded.py`).
- **Test:** `tests/resume/test_threads_and_claims.py`, with a stand-in. Polars 2.2 was tried by hand.
- **Cost:** The original is copied, as for any file that the script rewrites.
- **Not chosen:** Events from a library's own threads. The script's thread may wait for them while it holds the interpreter's lock.
- **Still open:** Other libraries that write only on their own threads, and `sink_*(lazy=True)`.
