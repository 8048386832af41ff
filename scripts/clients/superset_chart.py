"""Sets up a new Superset, and prints the rows of a daily chart that has a time range.

It takes the database's URL, and runs in Superset's own environment.
"""

import json
import sys
from typing import Any

from flask_migrate import upgrade
from superset.app import create_app

app = create_app()
with app.app_context():
    upgrade()
    users = app.appbuilder.sm
    app.appbuilder.add_permissions(update_perms=True)
    users.sync_role_definitions()
    users.add_user("admin", "", "", "admin@example.org", users.find_role("Admin"), "test")
client, headers = app.test_client(), dict[str, str]()


def post(path: str, **body: object) -> Any:
    answer = client.post(f"/api/v1/{path}", json=body, headers=headers)
    assert answer.status_code < 300, answer.text
    return answer.json


token = post("security/login", username="admin", password="test", provider="db")["access_token"]
headers["Authorization"] = f"Bearer {token}"
database = post("database/", database_name="tidemark", sqlalchemy_uri=sys.argv[1])["id"]
dataset = post("dataset/", database=database, schema="landing", table_name="readings")["id"]
day = {"columnType": "BASE_AXIS", "sqlExpression": "ts", "label": "day", "timeGrain": "P1D"}
total = {"aggregate": "SUM", "column": {"column_name": "kwh"}, "label": "kwh"}
query = {
    "columns": [{**day, "expressionType": "SQL"}],
    "metrics": [{**total, "expressionType": "SIMPLE"}],
    "filters": [{"col": "ts", "op": "TEMPORAL_RANGE", "val": "2026-10-02 : 2026-10-03"}],
}
[chart] = post("chart/data", datasource={"id": dataset, "type": "table"}, queries=[query])["result"]
print(json.dumps(chart["data"]))
