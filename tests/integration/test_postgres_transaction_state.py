"""No reply shows the ID or the outcome of a transaction that a failover could forget."""

import pytest
from psycopg import errors

from module_server import PRELOAD_SETTINGS, WITNESS, run_module_server
from postgres_stream import pause_witness
from standalone_postgres import query_value

INSERT = "INSERT INTO payment VALUES (1)"


@pytest.fixture(params=PRELOAD_SETTINGS)
def server(request):
    with run_module_server(request.param, track_commit_timestamp="on") as server:
        yield server


@pytest.mark.parametrize(
    "statement",
    ["SELECT pg_current_xact_id()::text", "SAVEPOINT a; SELECT txid_current()::text"],
    ids=["transaction", "subtransaction"],
)
def test_successor_does_not_assign_an_id_that_was_shown(postgres_stream, statement):
    stream = postgres_stream
    stream.create_primary()
    stream.attach_with_module("shared_preload_libraries")
    standby = stream.add_standby()
    client = stream.primary.connect()
    cursor = client.execute(f"BEGIN; {statement}")
    while cursor.nextset():
        pass
    (transaction_id,) = cursor.fetchone()
    with pause_witness(stream):
        stream.primary.crash_server()

    stream.fail_over(standby)
    for _ in range(5):
        stream.commit_rows(1)

    assert query_value(standby.connect(), "SELECT pg_xact_status(%s)", transaction_id) == "aborted"


def test_own_id_is_shown_only_after_the_witness_has_it(server):
    client = server.connect_with_short_timeout()
    for statement in [
        f"{INSERT} RETURNING xmin",
        f"{INSERT}; SELECT pg_current_xact_id_if_assigned()",
        "COPY (SELECT pg_current_xact_id()) TO STDOUT",
        "DO $$ BEGIN RAISE NOTICE '%', pg_current_xact_id(); END $$",
        "DO $$ BEGIN RAISE 'id=%', pg_current_xact_id(); END $$",
    ]:
        client.execute("BEGIN")
        with pytest.raises(errors.CannotConnectNow, match="has not confirmed LSN"):
            if statement.startswith("COPY"):
                with client.cursor().copy(statement) as copy:
                    pytest.fail(f"the client received {bytes(copy.read())}")
            client.execute(statement)
        client.execute("ROLLBACK")
    assert client.notices == []
    assert query_value(client, "SELECT pg_current_xact_id_if_assigned()") is None

    server.admin.execute("ALTER ROLE application RESET ALL")
    client = server.connect_client()
    client.execute("BEGIN")
    statement = "SELECT pg_current_xact_id()"
    server.complete_with_witness(server.start_waiting(client, statement, "Extension"))
    server.disconnect_witness()
    assert query_value(client, statement), "the ID is confirmed only once"
    server.complete_with_witness(server.start_waiting(client, "COMMIT"))


def test_waiting_transaction_is_not_shown(server):
    committer, preparer = server.connect_client(), server.connect_client()
    server.start_receiver(WITNESS)
    committer.execute("BEGIN")
    transaction_id = query_value(committer, f"{INSERT} RETURNING xmin::text")
    server.disconnect_witness()
    preparer.execute("BEGIN; INSERT INTO payment VALUES (2)")
    commit = server.start_waiting(committer, "COMMIT")
    prepare = server.start_waiting(preparer, "PREPARE TRANSACTION 'a'")

    statements = [
        f"SELECT pg_xact_commit_timestamp('{transaction_id}') IS NOT NULL",
        f"SELECT xid = '{transaction_id}' FROM pg_last_committed_xact()",
        "SELECT count(*) = 1 FROM pg_prepared_xacts",
    ]
    reads = [server.start_waiting(server.connect_client(), s, "Extension") for s in statements]

    cursors = server.complete_with_witness(*reads, commit, prepare)
    assert [cursor.fetchone() for cursor in cursors[:3]] == [(True,)] * 3
