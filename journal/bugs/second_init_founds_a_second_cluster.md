# A second `init` founded a second cluster

**Found by** an independent test of disks, run by a model.

**How it showed.** Node 1 was every node's only seed. Its disk was replaced, a start-up script ran `init`, and that succeeded.
Node 1 then acknowledged writes that the others never got.

**Cause.** A founder asks only the nodes that it knows of, and this one knew of none. The others dialed it five times a second,
and its handshake turned them away without telling anybody.

**Fix.** A node without an identity notes who has dialed it as a member, with the secret. It asks that node like a seed, and
refuses to be reserved by a founder. A founder waits until it has run for 3 s. `up` does not, since it has just made the secret.
A node whose seeds name different clusters joins neither. Refusing only after the meta leader's call was considered first, but that
comes seconds after a death, and never if the meta group needs this node.

**What cannot be prevented.** If all other nodes are down or cut off, the emptied seed has an empty folder and hears nothing, exactly as
at a first founding. The two clusters then refuse each other's connections, and name both ids. Neither stops the other, because a cluster that
was founded anew on purpose would be stopped by a forgotten old node. Three nodes in `--join` rule it out, as `init` needs them all.

**Cost.** `init` takes up to 3 s longer. A node of an old cluster that still runs and lists the address now keeps it from being founded anew.

**Test.** `init_on_an_emptied_only_seed_founds_no_second_cluster` in `crashes`.

What is left [is not promised](../copied-folders.md#what-no-server-can-tell), and `init` warns of it.
