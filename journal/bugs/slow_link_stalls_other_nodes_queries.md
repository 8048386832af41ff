# A drained node's slow link stalled other nodes' joins

**Found by** an independent test of network faults, run by a model.

**How it showed.** One node could send only 1 Mbit/s, and had been drained. A join of a second on another node took over a minute.

**Cause.** Queries chose workers and replicas without regard to draining. The node's scan was never late, as only the fetch of its rows was slow.

**Fix.** The meta leader names the nodes that are drained, or rest for a slow link. Other nodes' queries use them only for rows that no one else can give.

**Cost.** A drained node does no share of others' queries. It applies from format 5 on.

**Test.** [The script](../../scripts/bugs/mended/slow_link_stalls_other_nodes_queries.py), which showed the bug without the fix. The join now takes 0.3 s.

**Not fixed.** A narrow link that no epoch has noticed still slows queries until its node is drained.
