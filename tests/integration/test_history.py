"""`walwitness history`, with etcd's permissions and beside the previous release."""

import datetime
import json
import time

import pytest
from lab import CONTROLLERS, EAST_NODE, HOME_NODE, PROGRAM_DIRECTORY, STREAM, WEST_NODE
from lab import CommandError, Lab, run_program, wait_until
from test_upgrade import install_release, prefix, start_previous_lab  # noqa: F401

OVERRIDE_SERIES = f'walwitness_controller_stream_override_timestamp_seconds{{stream="{STREAM}"}}'


def list_events(lab):
    return json.loads(lab.run_walwitness("history", STREAM, "--json"))["events"]


def wait_for_event(lab, description, is_expected):
    return wait_until(lambda: next(filter(is_expected, list_events(lab)), None), description)


def test_override_after_site_loss_is_recorded_with_identity(start_lab):
    lab = start_lab("--tls", "--region-rtt=4ms")
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    lab.retry_walwitness("stream", "set", STREAM, "--cap=64MiB")
    assert lab.read_metrics("controller-west")[OVERRIDE_SERIES] == 0
    start_time = time.time()
    home_nodes = [name for name, node in lab.nodes.items() if node["region"] == "home"]
    lab.kill_nodes(*home_nodes, wipe=True)
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE, "--allow-data-loss")

    event = wait_for_event(
        lab, "the pause is known", lambda event: event["override"] and event["pause_seconds"]
    )
    assert (event["stream"], event["cause"]) == (STREAM, "promote")
    assert event["override"] == "allow-data-loss"
    assert event["actor"].startswith("operator:")
    assert f"primary={HOME_NODE}->{EAST_NODE}" in event["change"]
    event_time = datetime.datetime.fromisoformat(event["time"]).timestamp()
    assert start_time <= event_time <= time.time()
    causes = [event["cause"] for event in list_events(lab) if event["override"] is None]
    assert causes[0] == "create" and "set" in causes

    line = f"cause=promote actor={event['actor']} override=allow-data-loss"
    wait_until(lambda: line in lab.read_log("controller-west"), "the controller has logged it")
    assert lab.read_metrics("controller-west")[OVERRIDE_SERIES] == int(event_time)
    assert "allow-data-loss" in lab.run_walwitness("history")
    with pytest.raises(CommandError, match="stream missing does not exist"):
        lab.run_walwitness("history", "missing")

    lab.tls_files = lab.issue_certificate(f"database:{STREAM}:{WEST_NODE}")
    with pytest.raises(CommandError, match="cannot read the registry"):
        lab.run_walwitness("history")


def test_events_outlast_commands_of_the_previous_release(start_previous_lab):  # noqa: F811
    lab = start_previous_lab(Lab, "--region-rtt=4ms")
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    previous_program = lab.program_directory / "walwitness-previous"
    previous_program.hardlink_to(lab.program_directory / "walwitness")
    install_release(PROGRAM_DIRECTORY.parent, lab.program_directory.parent)
    # The other two controllers and all log hosts keep running the previous release.
    lab.stop_nodes(CONTROLLERS[2])
    lab.start_nodes(CONTROLLERS[2])
    lab.retry_walwitness("stream", "set", STREAM, "--cap=64MiB")
    wait_until(lambda: "cause=set" in lab.read_log(CONTROLLERS[2]), "the edit is logged")

    arguments = ("promote", STREAM, "--to", EAST_NODE, f"--etcd={lab.etcd_url}")
    wait_until(lambda: run_program(previous_program, *arguments), "the promotion succeeds")
    event = wait_for_event(lab, "the term is stored", lambda event: event["cause"] == "promote")
    assert (event["actor"], event["override"]) == ("unknown", None)
    edit = wait_for_event(lab, "the edit is stored", lambda event: event["cause"] == "set")
    assert "@" in edit["actor"]
    lab.set_on_primary("key", "value")
