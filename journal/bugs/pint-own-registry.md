# A quantity lost its registry's definitions

**Found by** a model-run test of users' reports.

**How it showed.** A 360-day year was converted as 365.25 days.

**Cause.** pint's pickle moves a quantity to the application registry.

**Fix.** A quantity whose registry redefines a unit of one of its dimensions is refused. Comparing all
units refused lengths too, as a model-run review showed. The registry still does not travel.

**Test.** `tests/ambient/test_surroundings.py`, where pint is installed.

**Cost.** The registries are compared for each such quantity.
