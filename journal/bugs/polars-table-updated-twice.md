# A table that Polars read and rewrote was updated twice on a resume

- **Found by** a model-run test of the client: `polars_table_updated_twice`.
- **Showed:** `read_csv(p)`, new rows, `write_csv(p)`, a stop and a resume gave those rows twice.
- **Cause:** Polars opens files on its own threads, which raise no events.
- **Tried and undone:** It looks at the path on the script's thread first, by `statx` or `stat`. Those looks counted as the openings, so the table went back. A model-run review found rows lost with
  status 0: a script that skipped its finished members by their programs' outputs never wrote their rows again. Some correct resumes were refused too.
- **Test:** An expected failure, which is skipped where the library is not installed.
