# A package for retirement, and the gate inside the script

## The problem

Thirty-four imports pointed up the list of layers, and 26 of them left `usercode`. Retirement, which decides whether any task counts, lay in
`paths/undeclared/`, though it also judges residue, keys and copies. It was handed those three judges as loose attributes.

## What was done

| Move | Upward imports left |
| --- | --- |
| The gate's 13 modules that load, rewrite and run the user's code go to `script/gating/` | 15 |
| `unwrap`, `is_fixed` and `is_users_class` go below their users | 8 |
| Retirement goes to `script/retirement/`, and its check to `validation.py` | 7 |

A script made the moves, and was run on three successive trees, so that they could land at once while other work went on.

## Options that lost

| Option | Why not |
| --- | --- |
| `retirement` as a layer between `script` and `paths` | It needs the judge of residue, which is the script's. That would be one more upward import, or an interface with one user |
| Typed keys for all assumptions, and one pure function that compares them | It would save perhaps 1,500 lines, but it rewrites five verdicts and the stored reports. A scout's attempt already passes the same `Validator.check` as any task, which was the aim |
| All of `usercode/gating` into `script` | `objects` and `paths` need its syntax helpers and two of its hooks |

The compiled hooks still call the gate by its name, which no linter sees. The judges still come with the first call, since they import NumPy, but as one value.

The gate's modules had lain in `script.gating` before, and stored values have kept that name. So two entries of `values/stored_names.py` could go.
