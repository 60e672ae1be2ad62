# Futures in a library's own dicts and lists reached it unseen

**Found by.** A model-run tester, with `results_in_graph_stay_futures`, `lists_in_a_frame_keep_stand_ins` and
`result_in_attrs_stops_parquet`.

**How it showed.** `describe` left a column out, `to_json` wrote `{}` for a written list, and `to_parquet` raised.

**Cause.** Any plain dict or list may keep a future, and the gate looked into no library's object.

**Fix.** Before a call of a library, the gate glances into its objects for 4,096 steps, and syncs the whole of one in
which it sees a stand-in. A full search would cost the size of a graph at each `add_edge`, and a sync at each store into
a dict would make ensembles serial. So a lone future far inside a large object stays an open bug.

**Test.** The cases of those names in `tests/libraries/cases/tables.txt`.
