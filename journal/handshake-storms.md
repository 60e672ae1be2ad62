# Handshakes wait their turn

**The problem.** 800 stand-in nodes in 24 processes spent 65% of their CPU on TLS handshakes, and collapsed. Another
such run, of independent tasks that fetch nothing, had not finished after 285 s.

**The collapse.** A node dialled every peer that it needed at once, each with 5 s to connect. An event loop serves
handshakes in turn, a step of each, so none ends until nearly all do. Past about 5 s of CPU in a burst, all time out
together. Their work is lost, the units come back, the master has the nodes probe three more peers each, and the units
go elsewhere and dial again. `bench.fleet.storm` shows it alone: 56 members on one core, each asking all.

| Option | Answered, of 3,136 | Failures on the way |
| --- | --- | --- |
| As it was | 0 in 60 s | 21,476 |
| **Four dials at a time for each member; the clock starts with the turn** | All in 45 s, which is their CPU time | 158 |

The machine had a load of over 100 on 32 cores. A turn ends after 2 s whatever the peer does, or four dead peers would
keep a node from its partner. That also lets a few too many in when a member has a 56th of a core, hence the 158.

Cheaper handshakes were the first guess. One took 7 ms for both ends on that machine, with OpenSSL 3.0. With no session
tickets it took 6 to 7, and with the shared certificate trusted directly, 7. Neither is in the code. Longer timeouts were
not tried: they would move the cliff, and slow the notice of every real death.

**The run that did not finish.** No deadlock was found. Two things look like one, and both were seen.

- *The master's own storm.* Its first dials were paced, but not its redials. Release 0.2.0 on 800 starved stand-ins lost
  135 nodes within seconds, and did no task for at least 35 s. Its master then spent a third of its time in handshakes,
  which delays the keep-alives to the other nodes. Redials now wait in a queue too, 32 at a time. In that run etcd also
  lost its majority for lack of CPU, so the stall can't be put down to the master alone. The job moved again afterwards.
- *The stand-ins' own limit.* A process's nodes share one worker, which gets one unit for each turn of a crowded loop.
  Twelve such processes lost no node, and did 2,340 tasks a second, where the slots allow 17,000. At that rate the row's
  million tasks need 430 s.

The first run's logs were not kept, so which of the two it was is not known.
