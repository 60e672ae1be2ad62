# An edit as a kill cuts a write short

`tests/open_bugs/scripts/edit_in_cut_write.sh` holds the pair. A file holds `00`. The script writes its first byte, and is killed inside that call.

| Argument | The script writes | Before the next check | The right resume | Tessel's |
| --- | --- | --- | --- | --- |
| None | 1 | Another process writes 2 there | Asks, and leaves `20` | Gives `10`, saves the `20`, and says that it could not tell |
| `twin` | 2 | Nothing | Gives `20` | Gives `20`, with the same notice |

In both, the check finds a dead process, the same unfinished write and the same file. From that check on, the file is watched again.

| Rule | What it does to the twin |
| --- | --- |
| Ask about each cut write | Refuses it. Any kill of a script that writes may land in a write. |
| Ask if the file's time is later than the write's start | Refuses it whenever the write waits, or a server stamps the file as it is flushed. |
| Keep a checksum of the bytes to be written | A cut write leaves some part of them, which matches neither the old sum nor the new. |

A copy of each write's bytes, made before the call, would part these two, at the price of writing all output twice. It would still miss an edit that
looks like a shorter write, such as one that puts the old bytes back.

The pair says nothing of the file's other bytes. A checksum of those before each write could tell their edit, and none is taken:
that is `edit_beside_cut_write`, a wrong answer.

Since a copy of each write would tell the pair apart, it proves no limit. `edit_in_cut_write` is listed as a wrong answer too.
