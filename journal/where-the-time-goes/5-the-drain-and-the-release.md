# Where the time goes: the drain, and the release's figures

## The questions, written before the runs

1. Does column C of [the baseline](0-baseline.md) reach 90% when a death falls in its drain, as in [the last run](4-terabytes-and-run-ahead-on.md)? The model has no real silence, tunnels or cold starts.
   As many machines as can be had, up to 800, since the ramp grows with the slots.
2. On the same machines, do thirty masters each stay under 15% of a core, and is no node lost but those destroyed?
3. Does column B reach 80%, and send half of what it makes? 100 machines.
