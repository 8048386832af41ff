# Where a fault's seconds go

Single runs on virtual machines whose network is a tunnel, and whose speed varies by a factor of two. *The fleet* here
is a tenth of the real one: 60 nodes on 15 machines of four cores in three zones, at 300,000 rows/s. Its healthy worst
freshness was 0.8 to 2.0 s, on the view engine of that day. *One machine* is three nodes on eight cores, with the `dense`
shape at 100,000 rows/s, where epochs take 0.1 s and so hide nothing.

## A zone is cut off

The full fleet had lost 22 s, with epochs back after 5. The small one lost 46 s, the whole length of the cut.

**The gateways' share.** Clients could still reach the zone. Its gateways looked for a leader for 15 s, and answered the
benchmark's probe meanwhile. So a client waited 2 s there, then 4 s on the next node of the zone, then 8 and 15.

| a gateway could | verdict |
|---|---|
| Give up sooner, always | No. An election or a restart would then fail writes that it only delays now. |
| Give up when the write's own group is silent | Too slow alone. Among 600 nodes each new write is for nodes that it has not tried yet. |
| Give up when the meta group is silent | No. Writes to streams are promised to go on without it. |
| **Give up when the meta group is silent, and so is that group or every group of its own** | Chosen. It takes about 2 s. |
| Refuse logins too | No. The administrator must be able to log in when the cluster is in trouble. |

A refused connection is not silence. A process that has exited is gone for every gateway, so moving the client gains nothing.

Each call also used to find a dead peer anew, for 1.75 s. A node now remembers it, and learns it from Raft's pulses and from
the coordinator too. We did not build a circuit breaker that fails calls unsent: it would fail good ones after each
healing. A call to a peer in doubt is sent, and has 0.5 s. The search for a leader only pings such a peer.

**The clients' share.** With that, `system.slow_writes` had no write over 2.9 s, and yet freshness was 22 s. After
every error a client threw its connection away and logged in at the next node, for milliseconds of CPU. Some 5,000 logins
filled the load machine, so that calls to healthy nodes timed out too. A dashboard also lost a second at each node of the zone.

| worst freshness, through a cut of 45 s | the old clients | `--failover quick` |
|---|---|---|
| The old gateways | 46 s at 0.1.0; 47 s just before this work | 39 s |
| The new gateways | 22 s; 32 s | **4.2 s**, and 4.4 s at the return |
| The same, when the coordinator's zone is cut | | 4.8 s, and 2.7 s at the return |

So neither half is enough alone. In a third run of the old clients, the load machine had under 3% idle time from the cut on.
The old clients stay the default, so that figures of different releases compare.

**A wrong guess.** We first gave the quick clients a limit of 1 s, and a probe that reads the epoch. An election takes
longer than that, so they left every node at once, and a freeze cost 4.1 s where it had cost 3.2.

**The return.** One attempt failed 4 s after the healing, on a connection whose other end the kernel had dropped while
ours was idle. A node now pings every connection to a peer that is in doubt, and all of them once it is cut off. A
dial also repeats its first packet every 0.3 s, where the kernel waits 1 s and then 2. These were not measured apart.

## One node of three

| worst freshness: the coordinator; another node | killed | frozen for 30 s |
|---|---|---|
| 0.1.0 | 2.9; 2.3 s | 4.2; 3.6 s |
| Just before this work | 3.3; 1.6 s | 3.2; 3.3 s |
| Now | 1.8; 1.8 s | 3.3; 3.2 s |
| Now, with `--failover quick` | 1.6 s | 2.9; 2.5 s |

The runs of the last two rows had slower machines, with epochs of 0.13 to 0.27 s. The aims are 1.5 and 3 s.

- **A kill** stops writes for 0.3 to 0.5 s. The worst sample is a dashboard whose read was under way: it keeps its last
  result, which is a second old.
- **A freeze** stops them for 1.1 s. The rest is the clients' own: a dashboard's last result is 1 s old when it asks, and it
  waits 2 s. No server can get those clients under 3 s.
- **The return** was the worst moment of a kill. The node fetches 30 s of view state as fast as it can, and epochs on the same
  cores and disk take four times as long. Regions whose lead it got back meanwhile kept writes waiting for 1.5 s. It now gets
  none back until all its groups have caught up, and the slowest second's writes took 0.3 s. Pacing the fetching was not built, as it would leave groups short for longer.

## A planned restart

Every node took 5 s to stop, because one background task ignored the shutdown. It was handed leaderships even then. And a
connection was closed between two statements of one request, so a few dashboards lost a read each time. A connection now
closes at its client's next pause.

The handover of the meta group costs one attempt, about 0.1 s. Its lead used to go back to the first node, for a second one.

A new coordinator knows nothing until nodes report, and described them all the same. It now waits for those that it has no
reason to think down. It also shows a group's old leader until the new one reports, for at most 1.5 s.

| six restarts | before | now |
|---|---|---|
| From SIGTERM to the exit, in the fleet | 6.1 s | 0.4 to 2.0 s |
| Most regions that the fleet showed without a leader; short of a replica | 3; 60 | 0; 0 |
| The fleet's worst freshness; that of its calm seconds | 2.3; 1.8 s | 2.8; 1.3 s |
| One machine: write p99 | 270 ms | 84 and 80 ms |
| One machine: worst freshness; median | 2.3; 0.33 s | 2.2 and 1.4; 0.35 s |

**Dashboards still see it.** Two to four reads in each run met a closing connection, and one of those shows a result that is a
second old. In the fleet some epochs took up to 1 s around a restart. New owners start cold, which may be why. The 2.2 s on one
machine was a single write that we did not trace.

## A node that limps

The comparison of owners' work times sees only a slow processor, and only once that epoch has ended, which took 13 s.

| signal | verdict |
|---|---|
| The owners' waits in an epoch | All wait in lockstep, so it names nobody. |
| A node's round trip to the coordinator | Zones differ, and it cannot judge the coordinator. |
| How late a node's timers fire | It misses links, and a periodic stop can fall in step with the timer. |
| **Each node's shortest round trip with a peer, against its peers' shortest** | Chosen. It adds no message, and works among three. |

It moves work only when an epoch is late too, so a far zone or a busy moment costs nothing.

| one machine of the fleet, with the old clients | worst freshness before | now |
|---|---|---|
| 150 ms more on its link | 5.8 s throughout | 3.5 s, then under 2.5 |
| 10% of its packets lost | 5.6 s | 3.3 s. It is not seen to limp: the gain is from epochs with [fewer messages](rounds.md). |
| A link of 20 Mbit/s | 16.7 s | 7.5 s |
| Stopped for nine tenths of every 50 ms | 27 s | 6.6 s |

Those cheaper epochs are in every figure of the last column. All four miss the aim of 3 s. The narrow link was named within 1.5 s.
But such a leader is heard just often enough to stay alive, and cannot hand over, so writes waited up to 5 s for its groups.
And its gateway goes on taking writes that it cannot pass on. Counting it as dead, and having it refuse clients, are the next steps.

No node rested in two healthy runs of one machine near its limit. After a zone's return, and after a frozen coordinator, two
nodes did each time. That cost attempts, and the second is why a new coordinator's first epoch now has 1.5 s. That change was not measured.

The simulator failed 7 of 500 seeds with the first version. A moving mean let one stall make a node rest, so it is now a
median. And a resting node waited 2 s before it ran for leader, even when it had the only log that could win. That was as
true of a draining node before.
