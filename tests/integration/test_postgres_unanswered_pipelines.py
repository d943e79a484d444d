"""A primary cannot tell a silent witness from a sealed one. So while the witness is stopped, no
sequence of messages may get a reply that describes data."""

import contextlib
import random
import socket
import struct

import pytest

from postgres_stream import pause_witness
from test_postgres_healthy_replies import Session, encode_message

SEQUENCE_COUNT = 150
# A slow machine can only miss a reply that should have been held.
SILENCE_SECONDS = 0.02
DATA_STATEMENTS = [
    "SELECT v FROM t WHERE id = 1",
    "SELECT v FROM t WHERE id = 1 FOR UPDATE",
    "SELECT repeat('x', 5000) FROM t",
    "SELECT 1 / (v - v) FROM t",
    "UPDATE t SET v = 2 WHERE id = 1",
    "UPDATE t SET v = 2 WHERE id = 9",
    "UPDATE t SET v = 2",
    "UPDATE t SET v = 3 WHERE id = 2 RETURNING v",
    "UPDATE t SET v = noisy() WHERE id = 1",
    "INSERT INTO f VALUES (1)",
    "INSERT INTO f VALUES (9)",
    "INSERT INTO f VALUES (2) RETURNING id",
    "INSERT INTO u SELECT id FROM t",
    "WITH w AS (INSERT INTO f VALUES (1) RETURNING id) SELECT * FROM w",
]
STATEMENTS = [*DATA_STATEMENTS, "BEGIN", "BEGIN", "COMMIT", "COMMIT", "ROLLBACK", "SAVEPOINT a"]
OPENINGS = ["", "BEGIN", "BEGIN; INSERT INTO f VALUES (1)"]


def choose_messages(generator):
    messages, later_executions = [], []
    for portal_index in range(generator.randint(1, 5)):
        index = generator.randrange(len(STATEMENTS))
        name = f"s{index}"
        if generator.random() < 0.3:
            name = ""
            messages.append((b"P", name, STATEMENTS[index], bytes(2)))
        messages.append((b"B", f"p{portal_index}", name, bytes(6)))
        execution = (b"E", f"p{portal_index}", struct.pack("!I", generator.choice([0, 0, 0, 1])))
        (later_executions if generator.random() < 0.15 else messages).append(execution)
        if generator.random() < 0.1:
            messages.append((b"H",))
    return [*messages, *later_executions, (b"S",)]


def peek_replies(session):
    """Returns the complete messages that arrive within SILENCE_SECONDS, and leaves them unread."""
    data, replies = b"", []
    with contextlib.suppress(TimeoutError), session.socket.dup() as copy:
        copy.settimeout(SILENCE_SECONDS)
        data = copy.recv(1 << 20, socket.MSG_PEEK)
    while len(data) >= 5 and len(data) > (size := struct.unpack_from("!I", data, 1)[0]):
        replies.append((data[:1], data[5:size + 1]))
        data = data[size + 1:]
    return replies


def describes_data(message_type, body, has_written):
    if message_type == b"C":
        successes = [b"INSERT 0 1", b"UPDATE 1"] if has_written else []
        return body[:-1] not in [b"BEGIN", b"COMMIT", b"ROLLBACK", b"SAVEPOINT", *successes]
    # Class 25 is about the transaction's state.
    return message_type == b"D" or (message_type in b"EN" and b"\0C25" not in body)


@pytest.mark.parametrize("seed", [1, 2])
def test_no_reply_describes_data_while_the_witness_is_stopped(postgres_stream, seed):
    stream = postgres_stream
    stream.create_primary()
    settings = {"walwitness.deferral_window": "1h", "walwitness.confirmation_timeout": "10min"}
    stream.attach_with_module("shared_preload_libraries", **settings)
    session = Session(stream.primary, "covered")
    preparations = [(b"P", f"s{index}", text, bytes(2)) for index, text in enumerate(STATEMENTS)]
    session.send_messages([*preparations, (b"Q", "INSERT INTO t VALUES (1, 1), (2, 1)")])
    generator = random.Random(seed)
    for _ in range(SEQUENCE_COUNT):
        opening, messages = generator.choice(OPENINGS), choose_messages(generator)
        session.send_messages([(b"Q", f"ROLLBACK; {opening}")])
        with pause_witness(stream):
            session.socket.sendall(b"".join(encode_message(*message) for message in messages))
            replies = peek_replies(session)
        has_written = "INSERT" in opening
        for message_type, body in replies:
            assert not describes_data(message_type, body, has_written), (opening, messages)
            has_written &= body != b"ROLLBACK\0"
        session.send_messages([])
