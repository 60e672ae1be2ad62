# Emptying the fine print did not shorten the list

## Problem

Speed work waits until no known bug loses data or gives a wrong answer. At `72f8ae4`, 23 such bugs had scripts. About 50 more were only sentences, in three
places of the docs.

## What was tried

Each sentence got a script, and each script had three ways out: the right answer, a refusal, or a proof that no fix exists. The work was divided by kind, and
most kinds were gone over twice. Other models than their authors then judged the proofs.

| | `72f8ae4` | `35b8dbf9` |
| --- | --- | --- |
| Lost data, with a script | 2 | 0 |
| Wrong answers, with a script | 21 | 38 |
| Either, with no script | about 50 | under 10 |
| Correct scripts that are refused | 36 | 48 |
| Lines of source | 97,000 | over 108,000 |

One of the two losses became a proven limit, and the other is listed as a refusal. Neither behaves differently.

## What went wrong

- **A fix usually left a narrower form of its bug.** Rules that observe a task's use of variables, times or keys each closed several entries. Rules that search
  memory, compare copies or sample calls have a bound, and the bug lives on past that bound: an array of 65 items, a cache's 33rd entry.
- **Seven claimed limits were none**, or only in part. One proof showed only that waiting or refusing would hurt a common correct script. That is a cost, and not a proof.
- **Few guesses were deleted, and some were added.** `installed/purposes.py`, `undo/stand_ins.py` and the test for a plain copy in `undo/finding.py` can each decide an outcome.
- **Fixes broke plain scripts**, and only wide runs showed it: written frames ran in the script, NumPy was loaded too early, and each start read a growing list for every stopped job nearby.

## What follows

Most of what is left is state inside a worker's process that no argument carries. A third pass of special cases is unlikely to end it. Not tried: to find *that* a call
changed such state, by its dirty pages, and to run only those lines in order in one process. Its difficulty is that every cache fill and first import looks the same.

[A third pass](ending-the-wrong-answers.md) did end the list, with other rules.
