"""Waits for a node, and explains a failure with the node's log."""

import os
import time
from collections.abc import Callable

from .model import Lab, LabError, Node
from .processes import get_process_state

POLL_INTERVAL_SECONDS = 0.03
LOG_TAIL_BYTES = 4096


def wait_until_ready(lab: Lab, node: Node, check_node: Callable[[], object]) -> None:
    """Retries `check_node` while it raises LabError or OSError and `node` is alive."""
    deadline = time.monotonic() + lab.options.timeout
    while True:
        try:
            check_node()
            return
        except (LabError, OSError) as error:
            require_alive(lab, node.name)
            if time.monotonic() > deadline:
                problem = f"is not ready after --timeout={lab.options.timeout:g}s: {error}"
                raise make_node_error(lab, node.name, problem) from None
        time.sleep(POLL_INTERVAL_SECONDS)


def require_alive(lab: Lab, name: str) -> None:
    """A node whose agent runs counts as alive."""
    if all(get_process_state(lab, entry) == "dead" for entry in (name, f"{name}-agent")):
        raise make_node_error(lab, name, "has exited")


def make_node_error(lab: Lab, name: str, problem: str) -> LabError:
    with lab.get_log_path(name).open("rb") as log_file:
        log_file.seek(max(0, log_file.seek(0, os.SEEK_END) - LOG_TAIL_BYTES))
        tail = log_file.read().decode(errors="replace").rstrip()
    return LabError(f"{name} {problem}\nEnd of {lab.get_log_path(name)}:\n{tail}")
