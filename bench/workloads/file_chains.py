"""Equal chains over 80 kB restart files. Each step reads one and writes the next."""

from pathlib import Path

from stopwatch import Run, pause

import tessel
from tessel import ReadFile, WriteFile

STATE_BYTES = 80_000


@tessel.task
def advance(restart: ReadFile, out: WriteFile, mark, seconds):
    pause(seconds)
    Path(out).write_bytes(Path(restart).read_bytes()[4:] + mark.to_bytes(4))


run = Run()
Path("start").write_bytes(bytes(STATE_BYTES))
run.start()
finals = []
for member in range(run.seed, run.seed + run.members):
    restart = "start"
    for step in range(run.size):
        out = f"restart-{member}-{step}"
        advance(restart, out, member + step, run.seconds)
        restart = out
    finals.append(restart)
tessel.barrier()
run.stop()
tasks = run.members * run.size
run.rate(tasks, tasks * run.seconds, run.size * run.seconds)
run.finish([Path(final).read_bytes()[-4 * run.size :].hex() for final in finals])
