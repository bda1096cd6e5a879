"""A steady stream of small queries. It fills the coordinators' bounded job history early in a soak."""

import threading
from itertools import count

from faults.rest_client import RestClient


def run_small_queries(client: RestClient, stop_event: threading.Event) -> None:
    for index in count():
        if stop_event.wait(0.05):
            return
        if (rows := client.execute_sql(f"SELECT {index} + 1")) != [[index + 1]]:
            raise RuntimeError(f"SELECT {index} + 1 returned {rows}")
