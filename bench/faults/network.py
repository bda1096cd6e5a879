"""Hosts as network namespaces, joined by a router that can drop the packets of any pair. Needs root."""

import os
import subprocess
from pathlib import Path

from faults.history import wait_until


def run_ip_commands(commands: list[str], command_prefix: list[str] | None = None) -> None:
    subprocess.run([*(command_prefix or []), "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Network:
    """Moves the calling thread into a new namespace, the router. The machine's own network is not changed."""

    def __init__(self) -> None:
        os.unshare(os.CLONE_NEWNET)
        run_ip_commands(["link set lo up"])
        # Reverse path filtering would turn a one-way partition into a two-way one.
        for name, value in {"ip_forward": "1", "conf/all/rp_filter": "0", "conf/default/rp_filter": "0"}.items():
            Path("/proc/sys/net/ipv4", name).write_text(value)
        self.namespace_holders: list[subprocess.Popen[bytes]] = []

    def add_host(self) -> tuple[str, list[str]]:
        """Return the new host's address and the prefix that runs a command on it."""
        holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)  # Exits with this process.
        self.namespace_holders.append(holder)
        wait_until(lambda: Path(f"/proc/{holder.pid}/comm").read_text() == "cat\n", "a new namespace")
        index = len(self.namespace_holders)
        link, gateway, address = f"host{index}", f"198.18.{index}.1", f"198.18.{index}.2"
        command_prefix = ["nsenter", f"--target={holder.pid}", "--net"]
        run_ip_commands([f"link add name {link} type veth peer name uplink netns {holder.pid}"])
        run_ip_commands([f"address add {gateway}/24 dev {link}", f"link set dev {link} up"])
        run_ip_commands([f"address add {address}/24 dev uplink", "link set dev uplink up"], command_prefix)
        run_ip_commands(["link set lo up", f"route add default via {gateway}"], command_prefix)
        return address, command_prefix

    def set_blocked(self, pairs: list[tuple[str, str]], is_blocked: bool) -> None:
        """Start or stop dropping packets for each (source, destination). Overlapping calls nest."""
        verb = "add" if is_blocked else "delete"
        run_ip_commands([f"rule {verb} from {source} to {destination} blackhole" for source, destination in pairs])
