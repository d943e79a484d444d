"""The confirmation at the start of COPY FROM STDIN does not cover the rows that follow."""

import pytest
from psycopg import errors

from lab import wait_until
from module_server import PRELOAD_SETTINGS
from postgres_stream import pause_witness
from standalone_postgres import query_value

SCHEMA = """
    CREATE TABLE parent AS SELECT generate_series(0, 3) AS id;
    CREATE UNIQUE INDEX ON parent (id);
    CREATE TABLE child (id int UNIQUE REFERENCES parent (id) DEFERRABLE INITIALLY DEFERRED);
    INSERT INTO child VALUES (1);
    CREATE FUNCTION check_child() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      PERFORM FROM parent;
      IF NEW.id = 2 THEN RAISE NOTICE 'row_count=%', (SELECT count(*) FROM parent); END IF;
      RETURN CASE WHEN NEW.id NOT IN (0, 2) THEN NEW END;
    END $$;
    CREATE TRIGGER check_child BEFORE INSERT ON child FOR EACH ROW EXECUTE FUNCTION check_child()"""
SKIPPED_ID, DUPLICATE_ID, NOTICE_ID, VALID_ID, ORPHAN_ID = range(5)
COPY = "COPY child FROM STDIN"
PROCESSED_BYTES = "SELECT max(bytes_processed) FROM pg_stat_progress_copy"


@pytest.mark.parametrize("preload_setting", PRELOAD_SETTINGS)
def test_later_rows_need_their_own_confirmation(postgres_stream, preload_setting):
    stream = postgres_stream
    stream.create_primary()
    stream.attach_with_module(preload_setting)
    client = stream.primary.connect()
    client.execute(SCHEMA)
    notices = []
    client.add_notice_handler(lambda notice: notices.append(notice.message_primary))

    for row_id in [SKIPPED_ID, DUPLICATE_ID, NOTICE_ID, ORPHAN_ID]:
        client.pgconn.send_query(COPY.encode())
        client.pgconn.get_result()
        client.pgconn.put_copy_data(f"{SKIPPED_ID}\n".encode())
        client.pgconn.flush()
        wait_until(lambda: stream.primary.query(PROCESSED_BYTES), "the server reads the first row")
        with pause_witness(stream):
            client.pgconn.put_copy_data(f"{row_id}\n".encode())
            client.pgconn.put_copy_end()
            client.pgconn.flush()
            wait_for_held_reply(stream.primary, client)
            client.cancel()
            results = list(iter(client.pgconn.get_result, None))
        assert [errors.error_from_result(result).sqlstate for result in results] == ["57014"]
    assert notices == []

    with client.cursor().copy(COPY) as copy:
        copy.write(f"{NOTICE_ID}\n{VALID_ID}\n")
    assert notices == ["row_count=4"]
    with pytest.raises(errors.UniqueViolation), client.cursor().copy(COPY) as copy:
        copy.write(f"{DUPLICATE_ID}\n")
    assert query_value(client, "SELECT array_agg(id ORDER BY id) FROM child") == [1, VALID_ID]


def wait_for_held_reply(primary, client):
    statement = "SELECT wait_event = 'Extension' FROM pg_stat_activity WHERE pid = %s"

    def is_held():
        client.pgconn.consume_input()
        assert client.pgconn.is_busy(), "the server has replied"
        return primary.query(statement, client.info.backend_pid)

    wait_until(is_held, "the reply is held")
