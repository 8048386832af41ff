"""A rewritten delete with 0 in a key column is rejected, though its record's key names that column.

Promise: a sound delete removes its row.
Trigger: Avro values with keys in Avro or JSON, or a printed key with a router's field.
Control: the channel is 1.

Known issue (Writes): A source [rejects a sound delete] that Debezium has rewritten with
`__deleted`, if its key has zero or the empty text, and the records are Avro, or `StringConverter`
has printed a key with a field that the row lacks. Have Debezium send tombstones, or its envelope.
"""

import sys

from _kafka import Kafka, Registry, caught_up
from _keep import CONTROL, ask, run, verdict

from lab import Cluster


def schema(name, **fields):
    return {
        "type": "record",
        "name": name,
        "fields": [{"name": k, "type": v} for k, v in fields.items()],
    }


KEY, wrong = {"id": 7, "channel": int(CONTROL)}, []
VALUE = schema("v", id="int", channel="int", __deleted="string")
with Kafka() as kafka, Cluster(sys.argv[1], nodes=1) as cluster, cluster.connect() as db:
    registry = Registry()
    avro = {"format": "avro", "registry": registry.url}
    routed = f"Struct{{id=7,channel={KEY['channel']},__dbz__physicalTableIdentifier=db.t}}"
    for name, key, value, options in [
        ("json_key", KEY, registry.add(VALUE), avro),
        (
            "avro_key",
            registry.add(schema("k", id="int", channel="int"))(KEY),
            registry.add(VALUE),
            avro,
        ),
        ("routed", routed, dict, {}),
    ]:
        kafka.topic(name)
        kafka.send(name, [(key, value(KEY | {"__deleted": it})) for it in ("false", "true")])
        run(db, f"CREATE TABLE {name} (id int, channel int, PRIMARY KEY (id, channel))")
        run(db, f"CREATE SOURCE s_{name} INTO {name} FROM " + kafka.options(name, **options))
        caught_up(db, f"s_{name}", 15)
        wrong += [name] * bool(ask(db, f"TABLE {name}"))
verdict(wrong and f"the row stays in {wrong}", "all are deleted")
