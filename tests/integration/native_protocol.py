"""A client for the native protocol's control requests. See docs/wire-format.md."""

import socket
import struct
from dataclasses import dataclass, field, is_dataclass
from typing import NewType, get_args, get_origin

from lab import TIMEOUT_SECONDS

MAGIC, VERSION = 0x5757, 1
ERROR_TYPE = 1
ACTIVE, RESYNCING, BROKEN = range(3)
Byte = NewType("Byte", int)
Short = NewType("Short", int)
INTEGER_SIZES = {bool: 1, Byte: 1, Short: 2, int: 8}


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def encode_frame(message_type, body=b"", version=VERSION, body_size=None, payload_size=0):
    size = len(body) if body_size is None else body_size
    header = struct.pack("<HBBIII", MAGIC, version, message_type, 1, size, payload_size)
    return header + struct.pack("<I", compute_crc32c(header + body)) + body


def encode_value(kind, value):
    if kind in INTEGER_SIZES:
        return value.to_bytes(INTEGER_SIZES[kind], "little")
    if get_origin(kind) is list:
        parts = [encode_value(*get_args(kind), element) for element in value]
        return struct.pack("<I", len(parts)) + b"".join(parts)
    if kind is dict:
        parts = [encode_value(str, text) for entry in sorted(value.items()) for text in entry]
        return struct.pack("<I", len(value)) + b"".join(parts)
    if is_dataclass(kind):
        fields = kind.__annotations__.items()
        value = b"".join(encode_value(entry, getattr(value, name)) for name, entry in fields)
    content = value.encode() if kind is str else value
    return struct.pack("<I", len(content)) + content


def decode_value(kind, data):
    """Returns the value, and the rest of `data`."""
    size = INTEGER_SIZES.get(kind, 4)
    number, data = int.from_bytes(data[:size], "little"), data[size:]
    if kind in INTEGER_SIZES:
        return number, data
    if get_origin(kind) is list:
        return decode_sequence(get_args(kind) * number, data)
    content, data = data[:number], data[number:]
    if is_dataclass(kind):
        return kind(*decode_sequence(kind.__annotations__.values(), content)[0]), data
    return content.decode() if kind is str else content, data


def decode_sequence(kinds, data):
    values = []
    for kind in kinds:
        value, data = decode_value(kind, data)
        values.append(value)
    return values, data


class RequestError(Exception):
    pass


def send_request(address, request, tls_context=None):
    connection = socket.create_connection(address, TIMEOUT_SECONDS)
    if tls_context:
        connection = tls_context.wrap_socket(connection, server_hostname=address[0])
    with connection, connection.makefile("rb") as reader:
        connection.sendall(encode_frame(request.TYPE, encode_value(type(request), request)))
        if not (header := reader.read(20)):
            raise RequestError("the server closed the connection")
        body = reader.read(int.from_bytes(header[8:12], "little"))
    if header[3] == ERROR_TYPE:
        raise RequestError(decode_value(Error, body)[0].message)
    return decode_value(request.RESPONSE, body)[0]


@dataclass
class Error:
    code: Short
    message: str


@dataclass
class Member:
    name: str = ""
    address: str = ""
    incarnation: int = 0


@dataclass
class Timeline:
    term: int
    start_lsn: int


@dataclass
class Slot:
    replica: str
    state: Byte
    flush_lsn: int


@dataclass
class Configuration:
    stream: str
    database: Byte = 1
    system_id: int = 0
    term: int = 0
    revision: int = 0
    primary: Member = field(default_factory=Member)
    witness: Member = field(default_factory=Member)
    replicas: list[Member] = field(default_factory=list)
    previous_witnesses: list[Member] = field(default_factory=list)
    history: list[Timeline] = field(default_factory=list)
    retention_cap_bytes: int = 0
    require_replica: bool = False
    settings: dict = field(default_factory=dict)


@dataclass
class SlotStatus:
    slot: Slot
    is_connected: bool


@dataclass
class StreamStatus:
    stream: str
    role: Byte
    term: int
    revision: int
    promised_term: int
    incarnation: int
    start_lsn: int
    flush_lsn: int
    commit_lsn: int
    is_primary_connected: bool
    primary_silence_ns: int
    slots: list[SlotStatus]
    is_backfilling: bool
    effective_cap_bytes: int
    ingest_bytes_per_second: int
    throttle_reason: str
    unprotected_reason: str


@dataclass
class HostStatus:
    name: str
    usable_bytes: int
    live_bytes: int
    disk_bytes: int
    failure: str
    streams: list[StreamStatus]


@dataclass
class GetHostStatus:
    TYPE, RESPONSE = 30, HostStatus
    stream: str


@dataclass
class SealResponse:
    incarnation: int = 0
    is_log_intact: bool = True
    start_lsn: int = 0
    flush_lsn: int = 0
    commit_lsn: int = 0
    slots: list[Slot] = field(default_factory=list)
    adapter_metadata: bytes = b""


@dataclass
class Seal:
    TYPE, RESPONSE = 32, SealResponse
    base: Configuration
    term: int


@dataclass
class SynchronizeResponse:
    incarnation: int
    is_complete: bool


@dataclass
class Synchronize:
    TYPE, RESPONSE = 33, SynchronizeResponse
    base: Configuration
    term: int
    start_lsn: int
    end_lsn: int
    witness_sources: list[Member]
    database_sources: list[Member]
    slots: list[Slot]
    adapter_metadata: bytes


@dataclass
class ApplyConfiguration:
    TYPE, RESPONSE = 34, bytes
    configuration: Configuration
