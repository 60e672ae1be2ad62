# The second of two killed members cannot resume first

**Found by** a model-run tester, with `second_member_cannot_resume_first`.

**It showed as** a refusal at the end of an unedited resume. 0.4.0 does not ask.

**Cause.** `looks.early_markers` takes a table that a job missed and then began for a marker, and `neighbours.doubt_of` refuses other jobs that saw it.

**Open.**
