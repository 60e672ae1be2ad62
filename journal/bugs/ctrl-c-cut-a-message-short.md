# Ctrl-C cut a message short

An interrupt in `Link._send` may lose calls or half a frame, so it ends the run, even if the script catches it. The script's own handlers were already put off there, but Python's was not.
Run-ahead made that matter to the gate: `test_so_it_is_wherever_the_signal_comes` interrupts a flush at every point, and a flush that happens to fork a scout sends a message.

| Option | Verdict |
| --- | --- |
| Block the signal | Another thread would take it, and Python would still run the handler. It also costs two system calls a message. |
| Make `_send` safe at every point | The batch is taken in some thirty steps, over three classes and `Drops`. Each later edit could undo that. |
| Put Ctrl-C off in every step | Some steps wait for tasks, so it would seem to be ignored. |
| **Put it off in `_send`, and in the code that sends scouts** | Chosen. It costs nothing until the signal comes. A second Ctrl-C gets through, for a master that has stopped reading. |

The stand-in for Python's handler must not be seen. `getsignal` hides it, it adds no frame to a traceback, and a library's compiled handler stays in front of it.

That test used to raise from its profiler, which no handler can put off. It now sends the signal at the same points. Outside those two steps that raises at once, as before.
With a scout forced at its waits, it passes.
