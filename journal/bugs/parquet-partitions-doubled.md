# A partitioned Parquet data set had each row twice after a resume

- **Found by** a model-run test of the client: `parquet_partitions_doubled`.
- **Showed:** `to_parquet(folder, partition_cols=...)` added its files beside the last run's.
- **Cause:** Arrow writes on its own threads, and names files at random, so a second run replaces none.
- **Tried and undone:** Its look at the folder under `write_dataset` counted as a change of the folder, which went back. A model-run review found rows lost with
  status 0: a script that skipped its finished members by their programs' outputs never wrote their rows again. Some correct resumes were refused too.
- **Test:** An expected failure, which is skipped where the library is not installed.
