"""Multi-statement scripts whose final rows reveal a lost, repeated or reordered statement."""

import threading
from collections.abc import Iterator
from itertools import count

from faults.history import History
from faults.rest_client import RefusedError, RestClient

INSERT_COUNT = 4


def build_script(index: int, has_failure: bool) -> str:
    """The last statement shares no table with the others, so only the script orders it."""
    statements = [
        f"SET initial = {index}",
        "CREATE TABLE script_steps AS SELECT CAST(${initial} AS BIGINT) AS amount",
        "CREATE VIEW script_view AS SELECT * FROM script_steps",
        "SELECT assert_true(count(*) = 1) FROM script_view",
        "DROP VIEW script_view",
        "CREATE TEMPORARY VIEW totals AS SELECT sum(amount) AS total FROM script_steps",
        *(f"INSERT INTO script_steps SELECT 2 * total + {step + 1} FROM totals" for step in range(INSERT_COUNT)),
    ]
    if has_failure:
        statements.append("INSERT INTO script_steps SELECT total DIV (total - total) FROM totals")
    return ";\n".join([*statements, "CREATE TABLE script_end AS SELECT 1 AS marker"])


def execute_script(client: RestClient, request_id: str, sql: str, is_run: bool) -> list[str]:
    """Return the errors of the script's statements."""
    if is_run:
        client.send_request("runs", {"id": request_id, "priority": 10, "jobs": [{"name": "script", "sql": sql}]})
        return [job["error"] for job in client.wait_for_run(request_id)["jobs"] if job["state"] == "failed"]
    try:
        client.execute_sql(sql, request_id)
    except RefusedError as error:
        return [str(error)]
    return []


def run_scripts(client: RestClient, stop_event: threading.Event) -> None:
    for index in count():
        if stop_event.wait(0.2):
            return
        has_failure = index % 3 == 2
        errors = execute_script(client, f"script-{index}", build_script(index, has_failure), is_run=index % 2 == 0)
        client.history.record_event(
            "script",
            index=index,
            has_failure=has_failure,
            errors=errors,
            amounts=[amount for [amount] in client.execute_sql("SELECT amount FROM script_steps ORDER BY amount")],
            has_ended=any(table["name"] == "script_end" for table in client.send_request("tables")),
        )
        client.execute_sql("DROP TABLE script_steps; DROP TABLE IF EXISTS script_end")


def check_scripts(history: History) -> Iterator[str]:
    for script in history.list_events("script"):
        expected = [script["index"]]
        for step in range(INSERT_COUNT):
            expected.append(2 * sum(expected) + step + 1)
        if script["amounts"] != expected:
            yield f"P2: statements did not run once and in order; expected {expected}: {script}"
        if script["has_ended"] == script["has_failure"]:
            yield f"P2: the last statement must run exactly if no other fails: {script}"
        if ["Division by zero" in error for error in script["errors"]] != [True] * script["has_failure"]:
            yield f"P4: only the division by zero must fail: {script}"
