"""On a healthy primary, a covered session gets the same replies as an administrative one."""

import random
import socket
import struct

import pytest

from lab import TIMEOUT_SECONDS

SEQUENCE_COUNT = 400
SETUP = """
CREATE TABLE t (id int PRIMARY KEY, v int CHECK (v < 900));
CREATE TABLE d (id int UNIQUE DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE f (id int REFERENCES t ON DELETE CASCADE);
CREATE UNLOGGED TABLE u (id int);
CREATE TEMP TABLE tmp (id int);
CREATE SEQUENCE s;
CREATE FUNCTION noisy() RETURNS int LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE 'x'; RETURN 1; END$$;
CREATE FUNCTION folded() RETURNS int IMMUTABLE LANGUAGE plpgsql AS
  $$BEGIN RAISE NOTICE 'y'; RETURN (SELECT 1 FROM pg_class LIMIT 1); END$$;
CREATE PROCEDURE p(k int) LANGUAGE plpgsql AS $$BEGIN INSERT INTO u VALUES (k); COMMIT;
  INSERT INTO t VALUES (k, 1); ROLLBACK; UPDATE t SET v = v + 1 WHERE id = k;
  COMMIT AND CHAIN; END$$;
PREPARE q(int) AS UPDATE t SET v = 3 WHERE id = $1;
PREPARE r AS SELECT count(*) FROM t"""
STATEMENTS = """INSERT INTO t VALUES ({k}, 1)
INSERT INTO t VALUES ({k}, 1) ON CONFLICT DO NOTHING
INSERT INTO t VALUES ({k}, 1) ON CONFLICT (id) DO UPDATE SET v = 2
INSERT INTO t VALUES ({k}, 1) ON CONFLICT DO NOTHING RETURNING id
INSERT INTO t VALUES ({k}, 1000)
INSERT INTO t VALUES ({k}, noisy())
INSERT INTO t VALUES ({k}, folded())
INSERT INTO f VALUES ({k})
INSERT INTO f SELECT id FROM t ORDER BY 1 RETURNING id, repeat('x', 3000)
WITH w AS (UPDATE t SET v = 6 WHERE id = {k} RETURNING v) SELECT * FROM w
INSERT INTO d VALUES ({k})
DELETE FROM d
INSERT INTO u VALUES (1)
INSERT INTO tmp VALUES (1)
UPDATE t SET v = 5 WHERE id = {k}
DELETE FROM t WHERE id = {k}
DELETE FROM t WHERE id = {k}
SELECT * FROM t ORDER BY 1
SELECT * FROM t ORDER BY 1 FOR UPDATE
SELECT repeat('x', 5000) FROM generate_series(1, 3)
SELECT 1 / (id - {k}) FROM t ORDER BY id
SELECT noisy()
SELECT folded()
SELECT nextval('s') > 0
SELECT 1
SELECT * FROM missing
SELEC
SELECT set_config('application_name', 'a{k}', false)
INSERT INTO u SELECT length(set_config('application_name', 'b{k}', false))
INSERT INTO u SELECT length(set_config('transaction_read_only', 'on', true))
INSERT INTO u SELECT pg_cancel_backend(pg_backend_pid())::int FROM generate_series(1, 2)
SELECT pg_cancel_backend(pg_backend_pid()) FROM generate_series(1, 2)
SELECT pg_current_xact_id() IS NULL
INSERT INTO u VALUES (1) RETURNING xmin IS NULL
SELECT count(*) FROM pg_prepared_xacts
BEGIN
BEGIN ISOLATION LEVEL REPEATABLE READ
BEGIN READ ONLY
COMMIT
COMMIT
COMMIT AND CHAIN
ROLLBACK
ROLLBACK
SAVEPOINT a
ROLLBACK TO a
RELEASE a
SET synchronous_commit = off
SET LOCAL synchronous_commit = local
SHOW synchronous_commit
CALL p({k})
EXECUTE q({k})
EXECUTE q({k} + 1)
EXECUTE r
DECLARE c CURSOR WITH HOLD FOR SELECT id FROM t ORDER BY 1
FETCH 1 FROM c
CLOSE ALL
COPY (SELECT id FROM t ORDER BY 1) TO STDOUT
LISTEN {channel}
NOTIFY {channel}
INSERT INTO u SELECT 1 FROM pg_notify('{channel}', '')
ANALYZE u
TRUNCATE u
""".split("\n")


def encode_message(message_type, *fields):
    body = b"".join(field.encode() + b"\0" if isinstance(field, str) else field for field in fields)
    return message_type + struct.pack("!I", len(body) + 4) + body


class Session:
    def __init__(self, node, schema, options=""):
        self.schema = schema
        self.socket = socket.create_connection(node.address, TIMEOUT_SECONDS)
        self.file = self.socket.makefile("rb")
        parameters = ("user", "postgres", "options", f"-c search_path={schema} {options}", "")
        self.send_messages([(b"", struct.pack("!HH", 3, 0), *parameters)])
        replies = self.send_messages([(b"Q", f"CREATE SCHEMA {schema}; {SETUP}")])
        assert b"E" not in dict(replies), replies

    def send_messages(self, messages):
        """Returns the replies up to ReadyForQuery, without the parts that name OIDs or PIDs."""
        data = b"".join(encode_message(*message) for message in messages)
        self.socket.sendall(data.replace(b"{channel}", self.schema.encode().ljust(9)))
        replies = []
        while not replies or replies[-1][0] != b"Z":
            message_type, size = struct.unpack("!cI", self.file.read(5))
            body = self.file.read(size - 4)
            if message_type in b"EN":
                body = next(field for field in body.split(b"\0") if field.startswith(b"C"))
            replies.append((message_type, body[:50] if message_type in b"ENCDZd" else b""))
        return replies


def choose_messages(generator):
    def choose_statement():
        return generator.choice(STATEMENTS).replace("{k}", str(generator.randrange(8)))

    if generator.random() < 0.3:
        return [(b"Q", ";".join(choose_statement() for _ in range(generator.randint(1, 3))))]
    messages = []
    for _ in range(generator.randint(1, 5)):
        name, portal = generator.choice(["", "", "", "s1"]), generator.choice(["", "", "", "p1"])
        row_limit = struct.pack("!I", generator.choice([0, 0, 0, 1]))
        for probability, message in [
            (bool(name), (b"C", b"S", name)),
            (bool(portal), (b"C", b"P", portal)),
            (1, (b"P", name, choose_statement(), bytes(2))),
            (0.2, (b"D", b"S", name)),
            (1, (b"B", portal, name, bytes(6))),
            (0.5, (b"D", b"P", portal)),
            (1, (b"E", portal, row_limit)),
            (0.1, (b"H",)),
        ]:
            if generator.random() < 0.97 * probability:
                messages.append(message)
    return [*messages, (b"S",)]


@pytest.mark.parametrize("seed", [1, 2])
def test_module_changes_no_reply(postgres_stream, seed):
    stream = postgres_stream
    stream.create_primary()
    stream.attach_with_module("shared_preload_libraries", **{"walwitness.deferral_window": "1h"})
    covered = Session(stream.primary, "covered")
    exempt = Session(stream.primary, "exempt", "-c walwitness.administrative=on")
    generator = random.Random(seed)
    for _ in range(SEQUENCE_COUNT):
        messages = choose_messages(generator)
        assert covered.send_messages(messages) == exempt.send_messages(messages), messages
