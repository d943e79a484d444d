"""Reserves loopback ports.

A lab owns a port while its proxy listens on that port of 127.0.0.2. That excludes other labs even
while the node on 127.0.0.1 is dead. Ports outside the ephemeral range are never taken by an
outgoing connection.
"""

import errno
import random
import socket
from pathlib import Path

from .model import NODE_HOST, PROXY_HOST, LabError

LOWEST_PORT = 10000
BACKLOG = 4096


def list_candidate_ports() -> list[int]:
    first, last = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    ports = [port for port in range(LOWEST_PORT, 65536) if not first <= port <= last]
    random.shuffle(ports)
    return ports


def reserve_ports(port_count: int) -> dict[int, socket.socket]:
    """Returns the proxy's listening socket for each port."""
    listeners = {}
    for port in list_candidate_ports():
        try:
            with socket.socket() as probe:
                probe.bind((NODE_HOST, port))
            listeners[port] = socket.create_server((PROXY_HOST, port), backlog=BACKLOG)
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
            continue
        listeners[port].setblocking(False)
        if len(listeners) == port_count:
            return listeners
    raise LabError(
        f"the lab needs {port_count} free ports above {LOWEST_PORT} and outside "
        f"net.ipv4.ip_local_port_range; found {len(listeners)}"
    )


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        probe.settimeout(1)
        return probe.connect_ex((NODE_HOST, port)) == 0
