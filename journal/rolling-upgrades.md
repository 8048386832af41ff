# Rolling upgrades

## The problem

Halvard's releases arrive by a rolling restart, but nodes of two releases refused each other, and a folder that the new release had opened was closed to the old one.
Messages and stored values are postcard, which has no names, so one added field makes either unreadable.

## Options

| option | outcome |
|---|---|
| Tagged fields, as in protobuf | About 400 types to convert, and larger entries. It solves only parsing: an old replica that skips a field applies another command than the new one does. |
| Agree on a version for each connection | Log entries and checkpoints pass through several nodes, and stay on disk. A node could not go back. |
| One version for the whole cluster, which new nodes keep writing | Chosen. Fields already had marks for reading old data. The same mark now leaves them out of what is written. |

The protocol, the folders and backups had three version numbers that had always risen together. They are now one.

A logged command is sealed with the version in force, and `replays_before` already gives an old entry its old effect. So replicas of both releases agree without a
further rule.

## The moment of change

Nodes learn of the finished upgrade at different times. A node that still wrote the old version could apply an entry of the new one, and then save a checkpoint
without the new fields. A second phase, in which all nodes confirm first, would prevent that, but one dead node would hold it up. Instead every message begins with its version, and a node takes
up a later one before it acts on the message. After a crash it takes the latest among its replicas' records, which are written with every entry.

Finishing is automatic, after a minute. An operator's command would leave clusters on old formats for years, and finishing at once would give no time to
watch the last node.

## What holds it

The test of types knows whether the last release can serve beside this one. If so, it demands `Added` on each new field, and `Since` in each new variant and request.
`Since` cannot be constructed before its version is in force, so the compiler finds a use that has no gate.

The second build is this tree with its version raised and a field added to 19 types. A patch would break whenever a constructor changed, so a script puts the new
field behind each type's first, by a serde attribute. With those fields written before the upgrade is finished, the test fails: the first new node never becomes ready.

A correction carries a hash of its table's encoded definition, which a new field would have changed on new nodes alone. It now hashes the version in force.

Neither test sees a change of meaning: another lowering of a graph into stages, other bytes in a parcel, or a DataFusion whose plans are encoded otherwise. For those
the same test runs against the last real release, as soon as there is one that qualifies.

| under | an upgrade |
|---|---|
| A kill | Goes on. The wait is not logged, and begins anew. |
| A fill, expiry, `TRUNCATE` | Does not meet them. Views are reviewed once it is finished, and not before. |
| A backup, a restore | The backup has the version in force. A later one is refused. |
| `recover` | The entry that finished it may be lost. Nodes keep the later version, and the entry is logged again. |
