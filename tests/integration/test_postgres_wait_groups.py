"""The commits of one flush rely on one of them for their wakeup."""

import contextlib
import os
import signal
from concurrent import futures

import pytest

from lab import TIMEOUT_SECONDS
from module_server import PRELOAD_SETTINGS, run_module_server

CLIENT_COUNT = 8
# The process that flushes sleeps this long first, so that one flush covers all commits.
SETTINGS = {"fsync": "on", "commit_delay": 100_000, "commit_siblings": 0}


@pytest.fixture(params=PRELOAD_SETTINGS)
def server(request):
    with run_module_server(request.param, **SETTINGS) as server:
        yield server


@contextlib.contextmanager
def start_commits(server):
    """Yields the futures by PID, once each commit waits for the witness."""
    clients = [server.connect_client() for _ in range(CLIENT_COUNT)]
    for client in clients:
        client.execute("TABLE payment")
    executor = futures.ThreadPoolExecutor(CLIENT_COUNT)
    commits = {
        client.info.backend_pid: executor.submit(client.execute, f"INSERT INTO payment SELECT {id}")
        for id, client in enumerate(clients)
    }
    executor.shutdown(wait=False)
    for pid in commits:
        server.wait_for_event(pid, "SyncRep")
    yield commits
    for commit in commits.values():
        commit.result(TIMEOUT_SECONDS)
    assert server.count_visible_rows() == CLIENT_COUNT


# One of the two halves has the group's leader.
@pytest.mark.parametrize("half_index", [0, 1])
def test_stopped_backends_do_not_block_the_others(server, half_index):
    with start_commits(server) as commits, contextlib.ExitStack() as cleanup:
        stopped_pids = list(commits)[half_index::2]
        for pid in stopped_pids:
            os.kill(pid, signal.SIGSTOP)
            cleanup.callback(os.kill, pid, signal.SIGCONT)
        server.complete_with_witness(*(commits[pid] for pid in commits.keys() - stopped_pids))
        assert server.count_visible_rows() == CLIENT_COUNT - len(stopped_pids)


def test_signals_release_no_commit_of_a_group(server):
    with start_commits(server) as commits:
        for signal_number in (signal.SIGINT, signal.SIGHUP, signal.SIGUSR1):
            for pid in commits:
                os.kill(pid, signal_number)
        assert not futures.wait(commits.values(), 0.3, futures.FIRST_COMPLETED).done
        assert server.count_visible_rows() == 0
        server.complete_with_witness(*commits.values())
