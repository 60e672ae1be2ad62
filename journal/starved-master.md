# A master that is short of CPU

With 200 stand-in nodes, a master that got 0.7% of a core lost all 203 of its connections within 10 s, and had none back after 40 s.
One round of its peers took longer than the 5 s that they allow. Its signs of life during long work go by CPU time, so none came either.

| Option | Verdict |
| --- | --- |
| Ask for more time once the loop is late | Asking is itself a round of all peers. Not built. |
| A thread that sends keep-alives | It is as short of CPU, and cannot share a TLS connection. Not built. |
| A longer limit everywhere | Dead nodes would be noticed later. Not built. |
| **The master always asks for a second more for each 8 nodes, and looks at the clock in each event** | Chosen. In the same trial it kept every connection for all 40 s (one run of each). |

The cost is that a large cluster takes up to 60 s, and not 5, to notice a script that is paused or has lost its machine.
