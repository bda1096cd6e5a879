"""A kernel-enforced memory limit for a command and all of its descendants."""

import os
import signal
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path


@contextmanager
def cap_memory(limit_mib: int | None) -> Iterator[list[str]]:
    """Yield a command prefix that joins a new child of this process's cgroup."""
    if limit_mib is None:
        yield []
        return
    own_paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    is_version_1 = "memory" in own_paths
    parent = f"/sys/fs/cgroup/memory{own_paths['memory']}" if is_version_1 else f"/sys/fs/cgroup{own_paths['']}"
    directory = Path(parent, f"benchmark-{uuid.uuid4()}")
    directory.mkdir()
    try:
        (directory / ("memory.limit_in_bytes" if is_version_1 else "memory.max")).write_text(str(limit_mib << 20))
        yield ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', str(directory)]
    finally:
        for cgroup, _, _ in directory.walk(top_down=False):
            while process_ids := (cgroup / "cgroup.procs").read_text().split():
                for process_id in process_ids:
                    with suppress(ProcessLookupError):
                        os.kill(int(process_id), signal.SIGKILL)
                time.sleep(0.1)
            cgroup.rmdir()
