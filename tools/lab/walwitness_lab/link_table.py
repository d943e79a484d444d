"""Writes the link table, whose layout is defined by tools/proxy/link_table.h."""

import mmap
import struct

from .model import REGIONS, Lab, LabError, Node

VERSION = 1
NODE_CAPACITY = 4096
SOURCE_ADDRESS_BASE = 0x7F010000

ETCD_MEMBERS_OFFSET = 8
PROFILES_OFFSET = 32
NODE_BY_PORT_OFFSET = 96
REGION_BY_NODE_OFFSET = NODE_BY_PORT_OFFSET + 2 * 65536
IS_BLOCKED_OFFSET = REGION_BY_NODE_OFFSET + NODE_CAPACITY
TABLE_BYTES = IS_BLOCKED_OFFSET + NODE_CAPACITY * NODE_CAPACITY


class LinkTable:
    """Nodes and the proxy map the same file, so each change takes effect at once."""

    def __init__(self, lab: Lab) -> None:
        try:
            with lab.link_table_path.open("r+b") as file:
                self._memory = mmap.mmap(file.fileno(), TABLE_BYTES)
        except FileNotFoundError:
            raise LabError(f"the lab in {lab.directory} is down; run 'up' first") from None

    @classmethod
    def create_file(cls, lab: Lab) -> "LinkTable":
        with lab.link_table_path.open("xb") as file:
            file.truncate(TABLE_BYTES)
        table = cls(lab)
        struct.pack_into("=II", table._memory, 0, VERSION, lab.gateway_port)
        options = lab.options
        profiles = [
            (options.zone_rtt, options.zone_jitter, options.zone_bandwidth),
            (options.region_rtt, options.region_jitter, options.region_bandwidth),
        ]
        for index, (rtt, jitter, bandwidth) in enumerate(profiles):
            conditions = [round(rtt / 2 * 1e9), round(jitter / 2 * 1e9), bandwidth]
            is_proxied = any(conditions) or options.proxy_all_links
            offset = PROFILES_OFFSET + 32 * index
            struct.pack_into("=4Q", table._memory, offset, *conditions, is_proxied)
        for node in lab.nodes:
            table.add_node(node)
        return table

    def add_node(self, node: Node) -> None:
        self._memory[REGION_BY_NODE_OFFSET + node.index] = REGIONS.index(node.region)
        for port in filter(None, (node.client_port, node.peer_port)):
            self._write_fields(NODE_BY_PORT_OFFSET + 2 * port, "=H", node.index)

    def set_etcd_member(self, node: Node, pid: int) -> None:
        offset = ETCD_MEMBERS_OFFSET + 8 * REGIONS.index(node.region)
        self._write_fields(offset, "=iHH", pid, node.index, node.client_port or 0)

    def is_blocked(self, sender: Node, receiver: Node) -> bool:
        return self._memory[IS_BLOCKED_OFFSET + sender.index * NODE_CAPACITY + receiver.index] != 0

    def block_direction(self, sender: Node, receiver: Node) -> None:
        self._memory[IS_BLOCKED_OFFSET + sender.index * NODE_CAPACITY + receiver.index] = 1

    def unblock_all(self, node_count: int) -> None:
        for index in range(1, node_count + 1):
            self._write_fields(IS_BLOCKED_OFFSET + index * NODE_CAPACITY + 1, f"{node_count}x")

    def _write_fields(self, offset: int, layout: str, *values: int) -> None:
        # struct.pack_into would first zero the range, which concurrent readers could observe.
        self._memory.seek(offset)
        self._memory.write(struct.pack(layout, *values))
