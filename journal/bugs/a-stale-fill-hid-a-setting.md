# A stale fill hid a later setting

A script added a member to a library's public set, and later replaced one. Tasks went on seeing the set as it was after the first change, and the run ended with status 0.

The first change made the set longer, so it was taken for a cache's and sent as a fill. The second was a setting. A worker takes settings first and fills
afterwards, and the fill was packed only when another fill changed. So it put the old members back.

A setting now has the fill of the same place packed again. The fill stays, since the setting stops travelling once the place is as it was before it.
The case is `a-set-grows-and-then-has-a-member-replaced` in `tests/ambient/installed/settings.txt`.
