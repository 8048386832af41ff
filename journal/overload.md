# Overload that does not feed itself

All figures are single runs, side by side on a machine with a load average of 60 to 140.

## One stream gets more than views can take

Only late rows waited for [admission](throttle.md). A flood of current rows was saved at once, and made a view of another table 112 s stale.

Current rows now wait too, but only while their stream is *held*. The coordinator holds the stream with the most rows once an epoch computes for 0.5 s and has 1.3 times the rows of the last, or pins have
left rows behind for 2 s. Gateways hear of it with the news. Nothing is logged, so a new coordinator finds it out again.

| option | verdict |
|---|---|
| Admit all current rows, always | No. Each write would cost a call to the coordinator. |
| Hold only once pins are cut | Alone it is too late. Epochs grow by the factor of the overload, and about 5 s of work is logged by then. |
| The quota of late rows, which adds 0.3 s to an epoch | No. It is measured from a calm epoch, and the flood has just spoiled that. |
| Aim at epochs of 1 s | **Our first version, and wrong.** A model with a fixed cost of 0.8 s keeps up with epochs of 1.6 s. Held to 1 s, it fell behind for ever. |
| **Aim at 2 s, and at 1 s once a long epoch has shown the full rate** | Chosen. If short epochs reach under three quarters of that rate, they are not tried again. |

| 200,000 meters under twelve views, on two cores, offered five times what they can take for 20 s | 0.4.0 | the first version |
|---|---|---|
| An unrelated view's staleness: median; worst | 6.8; 8.5 s, and growing | 2.3; 4.5 s |
| Rows saved and not yet in the views | 2.3 million | 0.3 million |
| Rows a second that the views took | 97,000 | 84,000 |

The chosen version, in a development build that was offered four times its rate for 45 s, had a median of 2 to 4 s and a worst of 5.2 s. Neither run checked the views at its end.

The aim of 3 s is missed. A dashboard lacks two epochs, and the costs of single epochs vary twofold. Floods of keyed tables are not held.

## More reads than a node can answer

Thousands of clients read a small view, give each try 2 s, and then log in again. Two thirds of the CPU went to the clients' threads, which share their time among all that is runnable. So every step of a write waited
for thousands of reads, and most reads were done for clients that had left.

| change | outcome |
|---|---|
| A lock for each epoch's record; a query is dropped once its client has left; a full port refuses before the password | Not enough. With 7,000 clients on two cores, about 1,500 were served, and dashboards were 47 s stale. |
| A bound on the reads in flight | Not built. It would also cap a node whose reads only wait for the network. |
| A door before a read runs, with a few passes for each round of the scheduler | **Worse than nothing:** 200 of 1,200 clients were served, against 1,100. Logins and planning took the threads, and fed themselves. |
| **The same door before logins and planning too, with the later steps first** | Chosen |

| 3,000 clients on four cores, development builds | without the door | with it |
|---|---|---|
| Reads answered in 45 s | 22,700 | 22,100 |
| Worst staleness: before a node is killed; after | 14 s; 40 s, and growing | 2.2 s; 11 s |
| Longest pause of a writer on the other nodes | 2.1 s | 0.5 s |

The aim of 3 s is missed after the kill. Our guess is that the dead node's producers must log in again among the crowd, and a login does not say what it is for.
Only PostgreSQL's logins pass the door, and a TLS handshake comes before it. What the door costs a lone read was not measured.
