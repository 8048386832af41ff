"""A view that gives a default document to narrow rows kills node after node.

Trigger: a view has `coalesce(config, '{...}')`, with a jsonb constant of 32 kB. One INSERT adds
48,000 substations without a config.
Expected: the view takes them, falls behind or is suspended, within 512MiB, and others are served.
Nodes are killed at twice their cap, as by a container's limit, and are started again.
Control: the column is a text.
"""

import json

from _cap import IS_CONTROL, serves_on

DEFAULT = json.dumps({f"setting_{i}": i for i in range(1500)})
serves_on(
    [
        f"CREATE TABLE sites (id int, config {'text' if IS_CONTROL else 'jsonb'})",
        f"CREATE MATERIALIZED VIEW configs AS SELECT id, coalesce(config, '{DEFAULT}') FROM sites",
    ],
    "INSERT INTO sites SELECT generate_series(1, 48000)",
)
