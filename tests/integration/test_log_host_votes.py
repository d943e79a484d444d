"""The votes of log hosts, which every new term needs."""

import contextlib
import socketserver
import threading

import pytest
from lab import SPARE_HOST, STREAM, CommandError

REMOTE_HOSTS = ("host-east-0", "host-east-1", "host-west-0", "host-west-1")


class BannerHandler(socketserver.StreamRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError):
            self.wfile.write(b"220 this service speaks another protocol\r\n")
            self.rfile.read()


class BannerServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True


@contextlib.contextmanager
def serve_banner(port):
    with BannerServer(("127.0.0.1", port), BannerHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def test_other_service_at_the_address_of_a_log_host_has_no_vote(start_lab):
    lab = start_lab()
    lab.kill_nodes(*REMOTE_HOSTS)
    arguments = ("move", STREAM, f"--to={SPARE_HOST}", "--new-term", "--retry-timeout=2s")
    with pytest.raises(CommandError, match="votes"):
        lab.run_walwitness(*arguments)

    with contextlib.ExitStack() as stack:
        for name in REMOTE_HOSTS:
            stack.enter_context(serve_banner(lab.get_port(name, "peer_address")))
        with pytest.raises(CommandError, match="votes"):
            lab.run_walwitness(*arguments)
