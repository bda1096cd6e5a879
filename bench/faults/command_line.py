"""The options, the recording and the summary that the fault runs of single features share."""

import argparse
import json
import signal
import sys
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

from faults.history import History

MAX_PRINTED_VIOLATIONS = 20


def create_parser(description: str | None, default_fault_count: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--out", type=Path, required=True, metavar="DIR", help="a new directory for data and logs")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, default=default_fault_count, help="the number of faults")
    parser.add_argument("--interval", type=float, default=8, help="seconds between faults")
    return parser


def record_history(arguments: argparse.Namespace, run: Callable[[argparse.Namespace, History], None]) -> History:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Unwinding stops the nodes.
    arguments.out = arguments.out.resolve()
    arguments.out.mkdir(parents=True)
    history = History(arguments.out / "history.jsonl")
    history.run_recording_errors(partial(run, arguments, history))
    return history


def report_violations(history: History, violations: list[str], **figures: int) -> None:
    """Print `figures` and the event counts, and exit with the recorded errors and `violations`, if there are any."""
    messages = [*(event["message"] for event in history.list_events("error")), *violations]
    counts = Counter(" ".join(filter(None, [event["type"], event.get("kind")])) for event in history.events)
    print(json.dumps({**figures, "violation_count": len(messages), **counts}))
    if messages:
        sys.exit("\n".join(messages[:MAX_PRINTED_VIOLATIONS]))
