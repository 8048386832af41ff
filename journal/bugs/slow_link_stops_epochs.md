# One node's slow link stopped all epochs

**Found by** a model that followed up the lead that a slow link slows epochs, with a proxy that delays packets.

**How it showed.** With 400 ms each way on the link of one node of five, no epoch committed in 40 s, in two runs of three. The log
said over 40 times that it was moving work away from that node.

**Cause.** There were three.

- The coordinator gives up an attempt when it sends a limping node to rest. It forgot that order at the node's next report, so an order that did not arrive ended every attempt.
- The order needed a new connection, and none could be made. A dial had 1.75 s for TCP, TLS and the first answer together.
- TLS between nodes took a round trip too many. The library's listener picks the strongest key exchange on offer, and so asked for P-384 whatever
  came first. That is also the curve which [once kept a fleet's coordinator busy](../fleet.md#a-fleet-with-no-slack). A test of the second fix failed, and a trace showed it.

**Fix.** A node counts as resting from the order on, and the order is repeated until it arrives. Each answer during a dial is a sign of life. Nodes offer each other only X25519.

**What is left.** A link that is not bad enough to make its node limp still slows epochs, and so does one that is bad between only two nodes. These are
single runs of 40 s on a busy machine, with 9,000 rows/s at most, read through a healthy node. Those with † had a chain of seven views.

| fault | oldest answer, s | in the last 20 s |
|---|---|---|
| 400 ms each way on one node's link, three runs | 1.8, 6.3, 4.2 | 0.6 |
| 10% of its packets lost † | 2.2 | 2.1 |
| 20% or 30% lost, three runs † | 1.7, 1.7, 8.0 | 0.9 |
| 400 ms each way between two nodes † | 4.4 | 4.1 |
| 30% lost between two nodes † | 4.6 | 4.6 |

**Cost.** None.

**Test.** `a_limping_node_is_sent_to_rest_once_though_the_order_is_slow_to_reach_it` in `cluster`, and `a_peer_behind_a_slow_link_can_be_dialed` in `net`.
