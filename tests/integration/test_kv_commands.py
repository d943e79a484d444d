"""walkv's Redis commands, with redis-py, redis-cli and redis-benchmark."""

import json
import random
import re
import socket
import subprocess
import threading

import pytest
import redis
from lab import EAST_NODE, HOME_NODE, LOG_HOST, TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.xdist_group("kv_commands")


@pytest.fixture(scope="module")
def lab(start_module_lab):
    return start_module_lab("--no-auto-failover", "--database-flags=--commit-timeout=60s")


@pytest.fixture
def primary(lab):
    client = lab.create_client(HOME_NODE)
    if keys := list(client.scan_iter(count=10000)):
        client.delete(*keys)
    return client


@pytest.fixture
def replica(lab):
    return lab.create_client(EAST_NODE, readonly=True)


def run_redis_tool(lab, tool, name, *arguments, standard_input=""):
    command = [tool, "-h", "127.0.0.1", "-p", str(lab.get_port(name)), *arguments]
    return subprocess.check_output(command, input=standard_input, text=True)


def test_single_key_commands(primary):
    assert primary.ping()
    assert primary.get("key") is None
    assert primary.set("key", "value")
    assert primary.get("key") == b"value"
    assert primary.incrby("counter", 5) == 5
    assert primary.incrby("counter", -7) == -2
    assert primary.dbsize() == 2
    assert primary.delete("key", "counter", "missing") == 2
    assert primary.dbsize() == 0


def test_keys_and_values_are_binary_safe(primary, replica):
    contents = {b"": b"empty key", b"empty value": b"", b"\0\r\n\xff": bytes(range(256))}
    assert primary.mset(contents)
    assert primary.mget([*contents, "missing"]) == [*contents.values(), None]
    wait_until(lambda: replica.mget(contents) == list(contents.values()), "the keys replicate")


@pytest.mark.parametrize("value", ["text", "1.5", str(2**63 - 1)])
def test_failed_increment_changes_nothing(primary, value):
    primary.set("key", value)
    with pytest.raises(redis.ResponseError, match="not an integer|overflow"):
        primary.incrby("key", 1)
    assert primary.get("key") == value.encode()


def test_scan_returns_each_key_once(primary):
    keys = [b"%s:%d" % (prefix, index) for prefix in (b"a", b"b") for index in range(500)]
    primary.mset(dict.fromkeys(keys, 1))
    assert sorted(primary.scan_iter(count=37)) == sorted(keys)
    assert sorted(primary.scan_iter(match="a:*")) == sorted(keys[:500])


def test_transaction_reads_its_own_writes(primary):
    transaction = primary.pipeline().set("key", 1).incrby("key", 2).get("key").delete("key")
    assert transaction.execute() == [True, 3, b"3", 1]


def test_transaction_with_an_invalid_command_is_discarded(primary):
    with pytest.raises(redis.ResponseError, match="unknown command"):
        primary.pipeline().set("key", 1).execute_command("NONSENSE").execute()
    assert primary.get("key") is None


def test_pipelined_replies_keep_their_order(primary):
    pipeline = primary.pipeline(transaction=False)
    for _ in range(500):
        pipeline.incrby("counter", 1).get("counter")
    assert pipeline.execute() == [
        reply for count in range(1, 501) for reply in (count, b"%d" % count)
    ]


def test_replies_behind_an_uncommitted_write_pause_the_connection(lab):
    message = b"$1048576\r\n" + bytes(1048576) + b"\r\n"
    echo_count = 100
    unsent = memoryview(b"SET key 1\r\n" + (b"*2\r\n$4\r\nECHO\r\n" + message) * echo_count)
    with socket.create_connection(("127.0.0.1", lab.get_port(HOME_NODE)), timeout=1) as connection:
        lab.run_lab("pause", LOG_HOST)
        try:
            with pytest.raises(TimeoutError):
                while unsent:
                    byte_count = connection.send(unsent)
                    unsent = unsent[byte_count:]
        finally:
            lab.run_lab("resume", LOG_HOST)

        connection.settimeout(TIMEOUT_SECONDS)
        connection.sendall(unsent)
        with connection.makefile("rb") as replies:
            assert replies.readline() == b"+OK\r\n"
            assert all(replies.read(len(message)) == message for _ in range(echo_count))


def test_transfers_are_atomic_on_primary_and_replica(lab, primary, replica):
    primary.mset({"source": 400, "target": 0})
    lab.wait_for_replicas()

    def transfer_units():
        for _ in range(100):
            primary.pipeline().incrby("source", -1).incrby("target", 1).execute()

    threads = [threading.Thread(target=transfer_units) for _ in range(4)]
    for thread in threads:
        thread.start()
    while any(thread.is_alive() for thread in threads):
        for client in (primary, replica):
            assert sum(map(int, client.mget("source", "target"))) == 400
    assert primary.mget("source", "target") == [b"0", b"400"]


def test_value_of_64_mib_reaches_the_replica(lab, primary, replica):
    value = random.Random(1).randbytes(64 << 20)
    assert primary.set("large", value)
    lab.wait_for_replicas()
    assert hash(replica.get("large")) == hash(value)


def test_replica_refuses_writes(primary, replica):
    with pytest.raises(redis.ReadOnlyError):
        replica.set("key", 1)
    with pytest.raises(redis.ReadOnlyError):
        replica.pipeline().set("key", 1).execute()
    assert primary.get("key") is None


def test_info_and_status_report_the_same_positions(lab, primary):
    old_lsn = lab.get_info(HOME_NODE)["applied_lsn"]
    primary.set("key", "x" * 1000)
    info = lab.get_info(HOME_NODE)
    assert info["role"] == "primary"
    assert info["flush_lsn"] == info["applied_lsn"] > old_lsn + 1000

    def has_converged(entry):
        replica_lsns = {replica["flush_lsn"] for replica in entry["replicas"]}
        return replica_lsns == {entry["commit_lsn"]} == {info["applied_lsn"]}

    assert lab.wait_for_stream("status shows the commit", has_converged)["term"] == info["term"]
    lab.wait_for_replicas()
    assert lab.get_info(EAST_NODE) == info | {"role": "replica"}


def test_redis_cli(lab, primary):
    script = "SET key value\nMULTI\nINCRBY counter 2\nGET key\nEXEC\nDBSIZE\n"
    output = run_redis_tool(lab, "redis-cli", HOME_NODE, standard_input=script)
    assert output.split() == ["OK", "OK", "QUEUED", "QUEUED", "2", "value", "2"]
    assert "role:primary" in run_redis_tool(lab, "redis-cli", HOME_NODE, "INFO", "replication")
    assert run_redis_tool(lab, "redis-cli", EAST_NODE, "SET", "key", "1").startswith("READONLY")


def exchange_commands(lab, name, *commands):
    """Sends the commands in one pipeline, and returns the replies' bytes."""
    with socket.create_connection(("127.0.0.1", lab.get_port(name)), TIMEOUT_SECONDS) as connection:
        connection.sendall("".join(f"{command}\r\n" for command in (*commands, "QUIT")).encode())
        with connection.makefile("rb") as replies:
            return replies.read().removesuffix(b"+OK\r\n")


def test_each_reply_has_the_protocol_version_of_its_request(lab, primary):
    # The writes commit after the next HELLO has arrived.
    null_commands = ("GET key", "SET key 1 XX", "MULTI", "SET key 1 XX", "MGET key", "EXEC")
    commands = (*null_commands, "HELLO 3", *null_commands, "HELLO 2", *null_commands)
    replies = exchange_commands(lab, HOME_NODE, *commands)
    first, second, third = re.split(rb"(?s)(?:%7|\*14)\r\n.*?modules\r\n\*0\r\n", replies)
    expected = b"NULL\r\nNULL\r\n+OK\r\n+QUEUED\r\n+QUEUED\r\n*2\r\nNULL\r\n*1\r\nNULL\r\n"
    assert first == third == expected.replace(b"NULL", b"$-1")
    assert second == expected.replace(b"NULL", b"_")


@pytest.mark.parametrize(
    "command, error",
    [("HELLO 4", b"-NOPROTO"), ("HELLO 3 AUTH a b", b"-ERR"), ("HELLO 3 SETNAME", b"-ERR")],
)
def test_refused_hello_keeps_the_protocol_version(lab, primary, command, error):
    refusal, reply = exchange_commands(lab, HOME_NODE, command, "GET key").splitlines()
    assert (refusal.split()[0], reply) == (error, b"$-1")


def test_client_library_can_name_its_connection(lab, primary):
    commands = ("CLIENT SETNAME billing", "CLIENT SETINFO LIB-NAME redis-py", "CLIENT TRACKING ON")
    for name in (HOME_NODE, EAST_NODE):
        replies = exchange_commands(lab, name, *commands).splitlines()
        assert [reply.split()[0] for reply in replies] == [b"+OK", b"+OK", b"-ERR"]


def test_inline_arguments_can_be_quoted(lab, primary):
    assert exchange_commands(lab, HOME_NODE, "MSET city \"New York\" state 'NY'") == b"+OK\r\n"
    assert primary.mget("city", "state") == [b"New York", b"NY"]


@pytest.mark.parametrize("commands", [("EXEC x",), ("DISCARD x", "EXEC"), ("CLIENT x", "EXEC")])
def test_malformed_command_aborts_a_transaction(lab, primary, commands):
    replies = exchange_commands(lab, HOME_NODE, "MULTI", "SET key 1", *commands).splitlines()
    assert replies[-1].startswith(b"-EXECABORT")
    assert primary.get("key") is None


def test_handshake_of_redis_py_8(lab, primary):
    """That client ignores an error reply to MAINT_NOTIFICATIONS."""
    commands = ["HELLO 3", "CLIENT MAINT_NOTIFICATIONS ON moving-endpoint-type internal-ip"]
    commands += ["CLIENT SETINFO LIB-NAME redis-py", "CLIENT SETINFO LIB-VER 8.1.0", "GET key"]
    replies = exchange_commands(lab, HOME_NODE, *commands)
    expected = rb"(?s)%7\r\n.*proto\r\n:3\r\n.*\*0\r\n-ERR [^\r]*\r\n\+OK\r\n\+OK\r\n_\r\n"
    assert re.fullmatch(expected, replies)


def test_redis_cli_with_resp3(lab):
    for name, role in ((HOME_NODE, "master"), (EAST_NODE, "replica")):
        hello = json.loads(run_redis_tool(lab, "redis-cli", name, "-3", "--json", "HELLO"))
        assert (hello["proto"], hello["role"]) == (3, role)
    assert "role:primary" in run_redis_tool(lab, "redis-cli", HOME_NODE, "-3", "INFO").split()


def test_redis_benchmark(lab, primary):
    run_redis_tool(lab, "redis-benchmark", HOME_NODE, "-q", "-n", "2000", "INCRBY", "counter", "1")
    assert primary.get("counter") == b"2000"
