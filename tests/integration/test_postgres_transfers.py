"""Which statements of a payment need no round trip of their own, and that none of them gives a
stale answer. journal/postgresql-read-confirmation.md has the argument."""

import contextlib
import signal

import psycopg
import pytest
from psycopg import errors

from lab import wait_until
from postgres_stream import pause_witness
from standalone_postgres import query_value
from test_postgres_deferred_writes import has_result, read_result, send_pipeline, wait_for_event

SCHEMA = """
    CREATE TABLE account (id int PRIMARY KEY, number varchar UNIQUE, balance int, region int);
    CREATE UNIQUE INDEX ON account (region) WHERE balance < 0;
    INSERT INTO account SELECT id, 'n' || id, 100, 1 FROM generate_series(1, 30) id;
    CREATE TABLE transfer (id serial PRIMARY KEY, payer int REFERENCES account ON DELETE CASCADE);
    CREATE TABLE entry (payer int REFERENCES account DEFERRABLE INITIALLY DEFERRED);
    CREATE SEQUENCE call_count;
    CREATE FUNCTION count_call() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      PERFORM nextval('call_count'); RETURN OLD; END $$;
    CREATE TABLE card (account_id int REFERENCES account ON DELETE CASCADE);
    INSERT INTO card VALUES (20);
    CREATE TRIGGER counter BEFORE DELETE ON card FOR EACH ROW EXECUTE FUNCTION count_call()"""
FIRST_WRITE = "BEGIN; INSERT INTO payment VALUES (1)"
INSERT = "INSERT INTO transfer (payer) VALUES (1)"
DEBIT = "UPDATE account SET balance = balance - 1"
TRANSFER_STATEMENT = f"""WITH new AS ({INSERT} RETURNING id),
    debit AS ({DEBIT} WHERE id = 1 RETURNING balance) SELECT id, balance FROM new, debit"""
TRANSFER_BLOCK = {
    "BEGIN": b"BEGIN",
    "SELECT balance FROM account WHERE id = 1 FOR NO KEY UPDATE": b"SELECT 1",
    f"{INSERT} RETURNING id": b"INSERT 0 1",
    "INSERT INTO entry VALUES (1), (2)": b"INSERT 0 2",
    f"{DEBIT} WHERE id = 1 RETURNING balance": b"UPDATE 1",
    "SELECT count(*) FROM transfer": b"SELECT 1",
    "COMMIT": b"COMMIT",
}


@pytest.fixture
def stream(postgres_stream):
    stream = postgres_stream
    stream.create_primary()
    stream.primary.admin.execute(SCHEMA)
    # With checksums, setting a hint bit writes WAL, which makes any write wait in its commit.
    stream.primary.admin.execute("VACUUM")
    settings = {"walwitness.deferral_window": "1h", "walwitness.confirmation_timeout": "10min"}
    stream.attach_with_module("session_preload_libraries", **settings)
    stream.primary.connect().execute("TABLE account")
    return stream


def depose_primary(stream):
    """The successor then changes every account. Returns the former primary."""
    node = stream.primary
    stream.fail_over(stream.add_standby())
    stream.primary.connect().execute("UPDATE account SET balance = 500")
    node.alter_system("walwitness.confirmation_timeout", "100ms")
    return node


def open_written_transaction(node):
    client = node.connect()
    client.execute(f"{FIRST_WRITE}; SET walwitness.confirmation_timeout = '100ms'")
    return client


def test_write_that_reports_only_its_success_takes_no_round_trip(stream):
    client = open_written_transaction(stream.primary)
    with pause_witness(stream):
        for scan in ("seqscan", "indexscan", "bitmapscan"):
            client.execute("SET enable_seqscan = off; SET enable_indexscan = off")
            client.execute(f"SET enable_bitmapscan = off; SET enable_{scan} = on")
            for condition in ("id = 1 AND balance > 0", "'n2' = number"):
                assert client.execute(f"{DEBIT} WHERE {condition}").rowcount == 1
        assert client.execute(f"{DEBIT} WHERE id = %s", [3]).rowcount == 1
        assert client.execute(f"{INSERT}, (2)").rowcount == 2
        assert client.execute("INSERT INTO entry SELECT unnest(ARRAY[1, 3])").rowcount == 2
        statement = "INSERT INTO account VALUES (31) ON CONFLICT DO NOTHING"
        assert client.execute(statement).rowcount == 1
        client.pgconn.send_query(b"COMMIT")
        wait_for_event(stream.primary, client, "SyncRep")
    assert read_result(client) == b"COMMIT"


def test_open_transaction_gets_no_row_error_or_count_that_describes_stale_data(stream):
    statements = [
        "SELECT balance FROM account WHERE id = 1 FOR UPDATE",
        f"{DEBIT} WHERE id = 1 RETURNING balance",
        f"{INSERT} RETURNING id",
        # On the successor, each of these would have another result.
        f"{DEBIT} WHERE id = 2 AND balance >= 200",
        f"{DEBIT} WHERE id IN (3, 4) AND (id = 3 OR balance >= 200)",
        f"{DEBIT} WHERE region = 1 AND id < 2 AND balance < 200",
        f"{DEBIT} WHERE id = region AND balance < 200",
        "INSERT INTO entry SELECT id FROM account WHERE balance < 200",
        "INSERT INTO account VALUES (5) ON CONFLICT DO NOTHING",
        "INSERT INTO account VALUES (6), (32) ON CONFLICT DO NOTHING",
        "INSERT INTO transfer (payer) VALUES (99)",
        "DELETE FROM account WHERE id = 20",
    ]
    clients = [open_written_transaction(stream.primary) for _ in statements]
    deferred_client = open_written_transaction(stream.primary)
    node = depose_primary(stream)
    for client, statement in zip(clients, statements):
        with pytest.raises(errors.CannotConnectNow):
            client.execute(statement)
    assert not node.query("SELECT is_called FROM call_count"), "the cascade reached a trigger"
    deferred_client.execute("INSERT INTO entry VALUES (99)")
    with pytest.raises(errors.CannotConnectNow):
        deferred_client.execute("COMMIT")


@pytest.mark.parametrize("statements", [[f"{INSERT} RETURNING id"], [TRANSFER_STATEMENT],
                                        list(TRANSFER_BLOCK)], ids=["returning", "with", "block"])
def test_commit_proves_the_replies_that_precede_it(stream, statements):
    client = stream.primary.connect()
    with pause_witness(stream):
        send_pipeline(client, statements)
        wait_for_event(stream.primary, client, "SyncRep")
        assert not has_result(client)
    results = [read_result(client) for _ in statements]
    assert results[-1] in (b"INSERT 0 1", b"SELECT 1") or results == list(TRANSFER_BLOCK.values())
    assert query_value(stream.primary.connect(), "SELECT count(*) FROM transfer") == 1


def read_results_until_closed(client):
    results = []

    def is_closed():
        with contextlib.suppress(psycopg.OperationalError):
            while has_result(client):
                results.append(read_result(client))
            return False
        return True

    wait_until(is_closed, "the connection closes")
    return results


@pytest.mark.parametrize("ending", ["shutdown", "cleared_names"])
def test_commit_on_a_deposed_primary_releases_no_reply(stream, ending):
    node = depose_primary(stream)
    block_client, statement_client = node.connect(), node.connect()
    send_pipeline(block_client, TRANSFER_BLOCK)
    send_pipeline(statement_client, [TRANSFER_STATEMENT.replace("1", "7")])
    for client in (block_client, statement_client):
        wait_for_event(node, client, "SyncRep")
    if ending == "shutdown":
        node.stop_server(signal.SIGINT)
    else:
        node.alter_system("synchronous_standby_names", "")
    assert read_results_until_closed(block_client) in ([], [b"BEGIN"])
    assert read_results_until_closed(statement_client) == []


def test_pipeline_without_a_commit_record_is_refused(stream):
    node = depose_primary(stream)
    read = "SELECT balance FROM account WHERE id = 1 FOR UPDATE"
    write = f"{DEBIT} WHERE id = 1 RETURNING balance"
    plain_read = "SELECT balance FROM account"
    large_read = "SELECT balance, repeat('x', 1000) FROM account"
    for statements, end_with_sync in [
        ([read, write], True),
        ([read, write], False),
        ([write, "ROLLBACK"], True),
        ([write, "SAVEPOINT first"], True),
        ([write, "SELECT 1"], True),
        ([write, "SELECT 1 / (balance - 99) FROM account", "COMMIT"], True),
        ([write, large_read, "COMMIT"], True),
        ([write, "INSERT INTO entry VALUES (99)", "COMMIT"], True),
        ([plain_read, plain_read, "COMMIT"], True),
        ([f"{DEBIT} WHERE balance > 200", "COMMIT"], True),
    ]:
        with node.connect() as client:
            client.execute("BEGIN")
            send_pipeline(client, statements, end_with_sync)
            assert read_result(client) == b"57P03", statements
            client.pgconn.finish()
    assert node.query("SELECT sum(balance) FROM account") == 3000


def test_silent_write_does_not_release_an_earlier_result(stream):
    client = open_written_transaction(stream.primary)
    depose_primary(stream)
    send_pipeline(client, [f"{DEBIT} WHERE id = 1 RETURNING balance", INSERT])
    assert read_result(client) == b"57P03"


def test_prepared_statements_of_a_pipeline_are_held(stream):
    """No Parse message starts the hold."""
    client = open_written_transaction(stream.primary)
    client.pgconn.prepare(b"debit", f"{DEBIT} WHERE id = 1 RETURNING balance".encode())
    client.pgconn.prepare(b"end", b"ROLLBACK")
    depose_primary(stream)
    client.pgconn.enter_pipeline_mode()
    for name in (b"debit", b"end"):
        client.pgconn.send_query_prepared(name, [])
    client.pgconn.pipeline_sync()
    assert read_result(client) == b"57P03"
