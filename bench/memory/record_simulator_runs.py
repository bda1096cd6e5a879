"""Record the runs that calibrate or validate `willow simulate`.

Each target run has a source run with ample memory directly before and after it, on the same data. The difference
between those two is the machine's drift, which no model can predict.
"""

import argparse
import json
import re
import tempfile
from pathlib import Path

from engines.willow_cluster import ClusterSettings, WillowCluster
from memory.packing import learn_profiles, measure_night

CLUSTER_FORMAT = "POLICY:WORKERSxCORESxMIB[:SLOTS][@DISK_BYTES_PER_SECOND]"
WARM_UP_RUN_COUNT = 3
SPILL_RATE_KEY = "worker.spill.bytes-per-second"


def parse_cluster(text: str) -> ClusterSettings:
    match = re.fullmatch(r"([a-z-]+):(\d+)x(\d+)x(\d+)(?::(\d+))?(?:@(\d+))?", text)
    if match is None:
        raise argparse.ArgumentTypeError(f"expected {CLUSTER_FORMAT}, got {text!r}")
    slot_count = None if match[5] is None else int(match[5])
    options = () if match[6] is None else (f"--set={SPILL_RATE_KEY}={match[6]}",)
    return ClusterSettings(
        int(match[2]),
        int(match[4]),
        int(match[3]),
        task_slot_count=slot_count,
        memory_policy=match[1],
        extra_options=options,
    )


def warm_up_cluster(cluster: WillowCluster, workload: Path) -> None:
    """Learn the profiles and let the JIT finish: a real night is long, so the simulator has no cold start."""
    for _ in range(WARM_UP_RUN_COUNT):
        learn_profiles(cluster, workload)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("targets", type=parse_cluster, nargs="+", metavar=CLUSTER_FORMAT)
    parser.add_argument("--source", type=parse_cluster, default="elastic:1x8x8192", metavar=CLUSTER_FORMAT)
    parser.add_argument("--nights", type=Path, nargs="+", required=True, help="the first is only learned from")
    parser.add_argument("--out", type=Path, required=True, help="a file to which each target run appends a JSON line")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="willow-") as directory:

        def create_cluster(name: str, settings: ClusterSettings) -> WillowCluster:
            allowed_paths = [*arguments.nights, Path(directory)]
            return WillowCluster(Path("bin/willow"), Path(directory, name), settings, allowed_paths)

        with create_cluster("source", arguments.source) as source:
            warm_up_cluster(source, arguments.nights[0])
            for index, settings in enumerate(arguments.targets):
                with create_cluster(str(index), settings) as target:
                    warm_up_cluster(target, arguments.nights[0])
                    for night in arguments.nights[1:]:
                        before = learn_profiles(source, night)
                        measured = measure_night(target, night)
                        sources = [before, learn_profiles(source, night)]
                        with arguments.out.open("a") as output:
                            print(json.dumps({"target": measured, "sources": sources}), file=output)


if __name__ == "__main__":
    main()
