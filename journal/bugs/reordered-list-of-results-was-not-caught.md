# A task could reorder a list of results unnoticed

**Found by** a test written for the bulk decoding of inputs. The bug was older than that.

**How it showed.** A task that only reads a list of other tasks' arrays did `values[3] = values[4]`, or `values.reverse()`. There was no error, and the script's list stayed as it was.

**Cause.** The snapshot saw the change. The full comparison that follows passed over any object that belongs to an input, wherever it stood, since inputs are checked by themselves.

**Fix.** Both decodings have the very same inputs, so one that stands where another object stood is compared by value.

**Test.** `test_a_change_to_a_list_of_results_is_caught` in `tests/runtime/test_many_inputs.py`.

**Cost.** None unless the snapshot differs.
