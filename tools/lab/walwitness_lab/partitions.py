"""Partitions and heals the network.

The proxy obeys the link table by itself. An existing direct connection is cut at its receiving
socket with IP_MINTTL, which makes the kernel discard every packet without a reply.
"""

import contextlib
import ctypes
import errno
import os
import socket
from collections.abc import Iterator, Sequence
from pathlib import Path

from .link_table import SOURCE_ADDRESS_BASE, LinkTable
from .model import REGIONS, Lab, LabError, Node
from .processes import Process, list_process_trees

SYS_PIDFD_GETFD = 438
IP_MINTTL = 21
UNREACHABLE_TTL = 255
NODE_ADDRESS = 0x7F000001


def partition_nodes(lab: Lab, name: str, peer_name: str | None, is_one_way: bool) -> None:
    nodes = resolve_group(lab, name)
    indexes = {node.index for node in nodes}
    candidates = resolve_group(lab, peer_name) if peer_name else lab.nodes
    peers = [peer for peer in candidates if peer.index not in indexes]
    if not peers:
        raise LabError(f"PEER '{peer_name}' names no node outside NODE '{name}'")
    table = LinkTable(lab)
    for node in nodes:
        for peer in peers:
            table.block_direction(node, peer)
            if not is_one_way:
                table.block_direction(peer, node)
    update_direct_sockets(lab, table)


def heal_partitions(lab: Lab) -> None:
    table = LinkTable(lab)
    table.unblock_all(len(lab.nodes))
    update_direct_sockets(lab, table)


def resolve_group(lab: Lab, name: str) -> Sequence[Node]:
    if name in REGIONS:
        return [node for node in lab.nodes if node.region == name]
    return [lab.get_node(name)]


def can_cut_direct_links() -> bool:
    """Returns False where Yama or a seccomp profile denies access to another process's sockets."""
    yama_path = Path("/proc/sys/kernel/yama/ptrace_scope")
    highest_permitted_scope = 2 if os.geteuid() == 0 else 0
    if yama_path.exists() and int(yama_path.read_text()) > highest_permitted_scope:
        return False
    pidfd = os.pidfd_open(os.getpid())
    try:
        os.close(duplicate_descriptor(pidfd, pidfd))
        return True
    except OSError:
        return False
    finally:
        os.close(pidfd)


def update_direct_sockets(lab: Lab, table: LinkTable) -> None:
    minimum_ttls = {}
    owner_names = set()
    for inode, owner, peer in list_direct_sockets(lab):
        minimum_ttls[inode] = UNREACHABLE_TTL if table.is_blocked(peer, owner) else 0
        owner_names.add(owner.name)
    for process in list_process_trees(lab, owner_names):
        for descriptor in duplicate_sockets(process):
            try:
                if (minimum_ttl := minimum_ttls.get(os.fstat(descriptor).st_ino)) is not None:
                    set_minimum_ttl(descriptor, minimum_ttl)
            finally:
                os.close(descriptor)


def list_direct_sockets(lab: Lab) -> Iterator[tuple[int, Node, Node]]:
    """Yields the inode, owner and peer of both ends of each connection that bypasses the proxy."""
    node_by_source = {SOURCE_ADDRESS_BASE + node.index: node for node in lab.nodes}
    node_by_port = {port: node for node in lab.nodes for port in (node.client_port, node.peer_port)}

    def find_node(endpoint: str) -> Node | None:
        address, port = (int(part, 16) for part in endpoint.split(":"))
        address = socket.ntohl(address)
        return node_by_port.get(port) if address == NODE_ADDRESS else node_by_source.get(address)

    for line in Path("/proc/net/tcp").read_text().splitlines()[1:]:
        fields = line.split()
        owner, peer = find_node(fields[1]), find_node(fields[2])
        if owner and peer:
            yield int(fields[9]), owner, peer


def duplicate_sockets(process: Process) -> Iterator[int]:
    """Yields a descriptor, which the caller closes, for each socket of `process`."""
    with process.open_pidfd() as pidfd, contextlib.suppress(FileNotFoundError, ProcessLookupError):
        if pidfd is None:
            return
        for entry in list(os.scandir(f"/proc/{process.pid}/fd")):
            try:
                if os.readlink(entry).startswith("socket:"):
                    yield duplicate_descriptor(pidfd, int(entry.name))
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.EBADF):
                    raise


def duplicate_descriptor(pidfd: int, remote_descriptor: int) -> int:
    libc = ctypes.CDLL(None, use_errno=True)
    descriptor: int = libc.syscall(SYS_PIDFD_GETFD, pidfd, remote_descriptor, 0)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), f"pidfd_getfd: {os.strerror(ctypes.get_errno())}")
    return descriptor


def set_minimum_ttl(descriptor: int, minimum_ttl: int) -> None:
    with socket.fromfd(descriptor, socket.AF_INET, socket.SOCK_STREAM) as connection:
        connection.setsockopt(socket.IPPROTO_IP, IP_MINTTL, minimum_ttl)
