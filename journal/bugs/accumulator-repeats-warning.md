# One overflow in an accumulator warned several times, or not at all

- **Found by:** a model-run test of values in memory
- **Showed as:** A recorded warning came once for each slab. Updates that were replayed after the `with` block gave
  none.
- **Cause:** Each slab replays every log, and in the state that the script has when the replay is submitted.
- **Fix:** While warnings are recorded, a slab tells which step it is at, and the script keeps one warning for each
  step and text. Waiting logs are replayed when such a block begins or ends, and before a look at its list.
- **Test:** `updates-warn-once-and-in-their-own-block` in `tests/script/cases/written.txt`.
- **Cost:** A few more replays. Warnings of one batch come in the order of the slabs.
