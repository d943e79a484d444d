import contextlib
import os
import re
import subprocess
import tempfile
from pathlib import Path

import pytest

pytest.register_assert_rewrite("lab", "postgres_lab", "postgres_stream", "workload")

from lab import Lab  # noqa: E402
from postgres_lab import PostgresLab, PostgresWorkload  # noqa: E402
from postgres_stream import PostgresStream  # noqa: E402
from s3_server import S3_PROGRAM, S3Server  # noqa: E402
from walwitness_lab.postgres_programs import give_to_server_user  # noqa: E402
from workload import Workload  # noqa: E402


def pytest_configure():
    """No program of a test may use the developer's AWS account, or a metadata service."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ["AWS_CONFIG_FILE"] = os.environ["AWS_SHARED_CREDENTIALS_FILE"] = os.devnull
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


def pytest_xdist_auto_num_workers():
    """A lab has about 15 processes, which mostly wait for timers."""
    return min(max(len(os.sched_getaffinity(0)) // 2, 3), 12)


def pytest_collection_modifyitems(items):
    """Runs the files in reverse order, since the last ones have the longest tests."""
    items.sort(key=lambda item: item.path, reverse=True)


def manage_labs(tmp_path_factory, name):
    labs = []

    def start_lab(*flags, lab_type=Lab):
        labs.append(lab_type(tmp_path_factory.mktemp(re.sub(r"\W", "_", name)[:60])))
        labs[-1].start_cluster(*flags)
        return labs[-1]

    yield start_lab
    crashes = [crash for lab in labs for crash in lab.stop_cluster()]
    assert not crashes


@pytest.fixture
def start_lab(request, tmp_path_factory):
    """Starts a lab with the given `up` flags. A crashed node fails the test. Logs are kept."""
    yield from manage_labs(tmp_path_factory, request.node.name)


@pytest.fixture(scope="module")
def start_module_lab(request, tmp_path_factory):
    yield from manage_labs(tmp_path_factory, request.node.name)


@pytest.fixture
def start_workload(start_lab):
    """Starts a Workload, and returns once it commits."""
    workloads = []

    def start(lab, stream="stream-0", **options):
        workloads.append(Workload(lab, stream, **options))
        workloads[-1].wait_for_commits()
        return workloads[-1]

    yield start
    for workload in workloads:
        workload.stop_threads()


@pytest.fixture
def start_s3_server(tmp_path_factory):
    """Starts an S3Server. Skips the test without WALWITNESS_S3_SERVER."""
    if not S3_PROGRAM:
        pytest.skip("WALWITNESS_S3_SERVER is not set")
    with contextlib.ExitStack() as servers:
        yield lambda has_tls=False: servers.enter_context(
            S3Server(tmp_path_factory.mktemp("s3"), has_tls)
        )


@pytest.fixture
def server_directory():
    """A directory of PostgreSQL's account, which cannot enter pytest's."""
    with tempfile.TemporaryDirectory(prefix="walwitness-", ignore_cleanup_errors=True) as path:
        give_to_server_user(Path(path), is_recursive=False)
        yield Path(path)


@pytest.fixture
def postgres_stream(tmp_path):
    """A PostgresStream without processes. A crashed witness fails the test. Logs are kept."""
    stream = PostgresStream(tmp_path, "ledger")
    yield stream
    assert not stream.destroy()


@pytest.fixture
def start_postgres(start_lab):
    """Starts a PostgreSQL lab and a PostgresWorkload, and returns both once it commits."""
    workloads = []

    def start(*flags):
        logging_flag = "--database-flags=--log_replication_commands=on"
        lab = start_lab(logging_flag, *flags, lab_type=PostgresLab)
        workloads.append(PostgresWorkload(lab))
        workloads[-1].wait_for_commits()
        return lab, workloads[-1]

    yield start
    for workload in workloads:
        workload.stop_threads()


@pytest.fixture
def start_slow_postgres(start_postgres, server_directory, monkeypatch):
    """Like start_postgres, with slow_calls.c in every server."""
    library_path = server_directory / "slow_calls.so"
    source_path = Path(__file__).with_name("slow_calls.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    server_directory.chmod(0o755)
    monkeypatch.setenv("LD_PRELOAD", str(library_path))
    return start_postgres
