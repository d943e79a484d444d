"""Malformed frames, flags and configuration give a clear error and disturb no stream."""

import contextlib
import random
import re
import resource
import socket
import subprocess
import tempfile

import pytest
from lab import (
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    PROGRAM_DIRECTORY,
    STREAM,
    TIMEOUT_SECONDS,
    CommandError,
    run_program,
)
from native_protocol import GetHostStatus, encode_frame, send_request

pytestmark = pytest.mark.xdist_group("bad_input")

APPEND, OPEN_WRITER, SEAL = 11, 10, 32


# Each value is the input, and a pattern of the error that it must get.
NATIVE_INPUTS = {
    "http": (b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n", b"magic"),
    "random": (random.Random(1).randbytes(1000), b"magic"),
    "future_version": (encode_frame(SEAL, version=99), b"version"),
    "oversized_body": (encode_frame(SEAL, body_size=2**32 - 1), b"4294967295"),
    "oversized_payload": (encode_frame(APPEND, payload_size=2**32 - 1), b"4294967295"),
    "wrong_checksum": (encode_frame(SEAL, b"body")[:-1] + b"!", b"checksum"),
    "unknown_type": (encode_frame(200), b"200"),
    "malformed_body": (encode_frame(SEAL, b"\xff" * 7), b"not a valid encoding"),
}
REDIS_INPUTS = {
    "oversized_array": (b"*99999999999\r\n", b"too large"),
    "oversized_string": (b"*1\r\n$99999999999\r\n", b"too large"),
    "negative_size": (b"*1\r\n$-5\r\n", b"expected '$'"),
    "wrong_size": (b"*1\r\n$2\r\nPING\r\n", b"declared size"),
    "unknown_command": (b"NONSENSE\r\n", b"unknown command"),
    "missing_argument": (b"SET key\r\n", b"wrong number of arguments"),
}


@pytest.fixture(scope="module")
def lab(start_module_lab):
    return start_module_lab("--streams=2", "--log-hosts=1", "--no-auto-failover")


@pytest.fixture
def undisturbed_lab(lab):
    old_terms = [lab.get_stream(f"stream-{index}")["term"] for index in range(2)]
    yield lab
    for index, old_term in enumerate(old_terms):
        assert lab.create_client(f"stream-{index}-home").set("key", 1)
        assert lab.get_stream(f"stream-{index}")["term"] == old_term


def connect_to_port(port):
    return socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS)


def exchange_bytes(port, request):
    with connect_to_port(port) as connection:
        connection.sendall(request)
        return connection.recv(65536)


@pytest.mark.parametrize("name", [LOG_HOST, HOME_NODE])
@pytest.mark.parametrize("case", NATIVE_INPUTS)
def test_malformed_native_frame(undisturbed_lab, name, case):
    request, expected_text = NATIVE_INPUTS[case]
    assert expected_text in exchange_bytes(undisturbed_lab.get_port(name, "peer_address"), request)


@pytest.mark.parametrize("case", REDIS_INPUTS)
def test_malformed_redis_request(undisturbed_lab, case):
    request, expected_text = REDIS_INPUTS[case]
    reply = exchange_bytes(undisturbed_lab.get_port(HOME_NODE), request)
    assert reply.startswith(b"-ERR") and expected_text in reply


def test_truncated_frames_block_nothing(undisturbed_lab):
    lab = undisturbed_lab
    frame = encode_frame(OPEN_WRITER, bytes(20))
    inputs = [
        (lab.get_port(LOG_HOST), frame),
        (lab.get_port(HOME_NODE, "peer_address"), frame),
        (lab.get_port(HOME_NODE), b"*3\r\n$3\r\nSET\r\n$9\r\ntruncated\r\n$5\r\nvalue\r\n"),
    ]
    with contextlib.ExitStack() as connections:
        for port, request in inputs:
            for size in range(len(request)):
                connections.enter_context(connect_to_port(port)).sendall(request[:size])
        assert lab.create_client(HOME_NODE).set("key", 1)
    assert lab.create_client(HOME_NODE).get("truncated") is None


@pytest.mark.parametrize(
    "arguments, message",
    [
        (["promote", "missing"], "missing"),
        (["promote", STREAM, "--to", "missing"], "missing"),
        (["promote", STREAM, "--to", "stream-1-east"], "stream-1-east"),
        (["move", STREAM, "--to", "missing"], "missing"),
        (["move", STREAM, "--to", EAST_NODE], EAST_NODE),
        (["drain", "missing"], "missing"),
        (["resync", STREAM, HOME_NODE], HOME_NODE),
        (["replica", "add", STREAM, "stream-1-east"], "stream-1-east"),
        (["stream", "create", STREAM, "--primary", HOME_NODE, "--replica", EAST_NODE], "exists"),
        (["stream", "create", "../name", "--primary", HOME_NODE, "--replica", EAST_NODE], "name"),
        (["stream", "set", STREAM, "--cap", "large"], "not a size"),
        (["stream", "delete", "missing"], "missing"),
    ],
    ids=lambda value: "_".join(value) if isinstance(value, list) else "",
)
def test_invalid_operator_command(undisturbed_lab, arguments, message):
    with pytest.raises(CommandError, match=message):
        undisturbed_lab.run_walwitness(*arguments)


def run_witness(data_directory, *flags):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as runtime_directory:
        flags = ["--data-directory", data_directory, *flags]
        flags += ["--runtime-directory", runtime_directory, "--name=second"]
        run_program("walwitness", "serve", *flags, timeout=TIMEOUT_SECONDS)


def test_second_witness_on_one_directory_or_port_is_refused(undisturbed_lab, tmp_path):
    with pytest.raises(CommandError, match="lock|in use"):
        run_witness(undisturbed_lab.get_data_directory(LOG_HOST), "--listen=127.0.0.1:0")
    with pytest.raises(CommandError, match="in use"):
        run_witness(tmp_path, "--listen", undisturbed_lab.nodes[LOG_HOST]["address"])


@pytest.mark.parametrize(
    "flag, message",
    [
        ("--capacity=large", "not a size"),
        ("--capacity=1KiB", "capacity"),
        ("--threads=-1", "--threads"),
        ("--latency-objective=never", "--latency-objective"),
        ("--unknown", "--unknown"),
        ("--advertise=machine1", "is not HOST:PORT"),
        ("--postgres-advertise=machine1:0", "port 0"),
        ("--stall-timeout=0s", "must be positive"),
        ("--config=missing.toml", "missing.toml"),
    ],
)
def test_invalid_server_flag(tmp_path, flag, message):
    with pytest.raises(CommandError, match=message):
        run_witness(tmp_path, "--listen=127.0.0.1:0", flag)


@pytest.mark.parametrize(
    "contents, message",
    [
        (b"capacity = \n", "line 1|:1"),
        (b"capacty = '1GiB'\n", "capacty"),
        (b"\xef\xbb\xbf# comment\r\ncapacity = 'large'\r\n", "not a size"),
        (b"max-streams = 5\nmax_streams = 6\n", "in place of"),
        (b"min_catch_up_ratio = 1000.5\n", "1000.5 not in range"),
        (b"advertise = '0.0.0.0:1'\netcd = 'http://127.0.0.1:1'\n", "set --advertise"),
        pytest.param(b"a" + b".a" * 200_000 + b" = 1\n", "dots", id="deep_key"),
        pytest.param(b"\n" * 2_000_000, "limit", id="oversized"),
    ],
)
def test_invalid_configuration_file(tmp_path, contents, message):
    path = tmp_path / "witness.toml"
    path.write_bytes(contents)
    with pytest.raises(CommandError, match=message):
        run_witness(tmp_path / "data", "--listen=127.0.0.1:0", "--config", path)


def test_command_fails_if_its_output_cannot_be_written(tmp_path):
    arguments = ["certificates", "create", f"--directory={tmp_path}", "operator:admin"]
    with open("/dev/full", "w") as output:
        command = [PROGRAM_DIRECTORY / "walwitness", *arguments]
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
    assert result.returncode == 1 and "cannot write to standard output" in result.stderr


def test_connection_flood_with_few_descriptors_and_unread_log(tmp_path):
    with contextlib.ExitStack() as resources:
        runtime_directory = resources.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        flags = ["--listen=127.0.0.1:0", "--capacity=16MiB", "--threads=1", "--name=flooded"]
        flags += ["--data-directory", tmp_path, "--runtime-directory", runtime_directory]
        witness = subprocess.Popen(
            [PROGRAM_DIRECTORY / "walwitness", "serve", *flags],
            stderr=subprocess.PIPE,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128)),
        )
        resources.enter_context(witness)
        resources.callback(witness.kill)
        matches = (re.search(rb"listening on \S+:(\d+)", line) for line in witness.stderr)
        port = int(next(filter(None, matches))[1])
        # Each refusal logs a line, and together they exceed the pipe's buffer.
        for _ in range(1000):
            assert b"magic" in exchange_bytes(port, NATIVE_INPUTS["http"][0])
        connections = [resources.enter_context(connect_to_port(port)) for _ in range(200)]
        assert b"the limit is 8 connections" in connections[0].recv(65536)
        assert send_request(("127.0.0.1", port), GetHostStatus("")).name == "flooded"
