# A log handler, and a filter's array, saw a later member's values

- **Found by** a model-run tester: `log_handler_sees_later_member`, `log_filter_sees_later_array`.
- **Showed:** Every record went to the last member's file, or had its parameters.
- **Cause:** A `View` covered neither a handler's own methods nor arrays.
- **Fix:** It covers both. What a handler collects records in is not copied, since looks at that wait already.
- **Cost:** An array that such code names is copied at each call.
- **Test:** `log-handler-and-filter-see-their-calls-globals` in `tests/conformance/cases/process.txt`.
