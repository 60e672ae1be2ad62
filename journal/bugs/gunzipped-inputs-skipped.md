# A resume left out the inputs that `gunzip` had unpacked (open)

**Found by** a model-run test of clients and connectors.

**Cause.** The program removes each `.gz` file, and the resumed script's listing lacks them.

**Tried.** A fix that put them back passed this script. It rested on taking a loop over a listing as sure to run again, which lost data elsewhere, so it was left out.

**Test.** `gunzipped_inputs_skipped`, an expected failure.
