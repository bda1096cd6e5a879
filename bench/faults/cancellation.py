"""Races cancellation against the commit: a job's table must exist exactly if the job committed."""

import random
import threading
from collections.abc import Iterator
from functools import partial
from itertools import count

from faults.history import History
from faults.ledger import BATCH_SOURCE
from faults.rest_client import RestClient


def run_canceller(client: RestClient, stop_event: threading.Event, generator: random.Random) -> None:
    delay_seconds = 0.5
    for index in count():
        if stop_event.wait(1):
            return
        name = f"cancelled_{index}"
        job = {"name": name, "sql": f"CREATE TABLE {name} AS SELECT event_id {BATCH_SOURCE}"}
        client.send_request("runs", {"id": name, "priority": 10, "jobs": [job]})
        stop_event.wait(generator.uniform(0.5, 1.5) * delay_seconds)
        answer = client.retry_while_unavailable(partial(client.send_once, f"jobs/{name}", method="DELETE"))["state"]
        final_state = client.wait_for_run(name)["jobs"][0]["state"]
        exists = any(table["name"] == name for table in client.send_request("tables"))
        client.history.record_event("cancellation", job=name, answer=answer, final_state=final_state, exists=exists)
        client.execute_sql(f"DROP TABLE IF EXISTS {name}")
        # The delay converges on the time of the commit.
        delay_seconds *= 0.7 if exists else 1.4


def check_cancellations(history: History) -> Iterator[str]:
    for event in history.list_events("cancellation"):
        if not event["answer"] == event["final_state"] == ("committed" if event["exists"] else "cancelled"):
            yield f"P2: the outcome of a cancellation contradicts the catalog: {event}"
