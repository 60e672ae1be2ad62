# A remade result did not have the seed that its task had printed

**Found by** a model-run test of the core.

**How it showed.** An edit asked for a random field that had never been stored. It was made again, while the first run's seed
was printed.

**Cause.** Such an output has no checksum. It was checked only by its readers' results, and the old report stood.

**Fix.** If the report of a revived task differs, its group runs once more, and the outputs that are wanted outside the group must
be the same both times. If not, the run stops and the next does those tasks anew, as for any result that varies.

**Not chosen.** Stopping whenever a report differs would refuse every task that prints a time. A checksum of each unstored output
would encode every link of a chain that prints, in every run.

**Cost.** A remade task that prints times runs twice.

**Test.** `tests/resume/test_remade_reports.py`.
