"""The loss of a whole failure domain, and planned evacuations, under recorded clients."""

import json

import pytest

from lab import HOME_NODE, STREAM, CommandError, list_witnesses, run_program
from postgres_campaign import LAB_FLAGS, Campaign
from postgres_lab import PostgresLab

DOMAIN_FLAGS = ("--failure-domains=3", "--log-hosts=3")
LOST_DOMAIN = "home-0"


def list_domain_nodes(lab, domain):
    return [name for name, node in lab.nodes.items() if node["failure_domain"] == domain]


def wait_for_protection(lab, stream=STREAM):
    """Also checks that no witness shares the primary's domain."""
    entry = lab.wait_for_stream(
        f"{stream} is protected",
        lambda entry: entry["state"] == "serving" and not entry["unprotected_reason"],
        stream,
    )
    assert not {*list_witnesses(entry)} & {
        *list_domain_nodes(lab, lab.nodes[entry["primary"]]["failure_domain"])
    }
    return entry


@pytest.mark.parametrize("witness_count", [1, 2])
def test_every_stream_survives_the_destruction_of_a_domain(
    start_lab, start_workload, witness_count
):
    lab = start_lab("--streams=4", f"--witnesses={witness_count}", *DOMAIN_FLAGS)
    streams = [f"stream-{index}" for index in range(4)]
    workloads = [start_workload(lab, stream) for stream in streams]
    if "host-home-0" not in list_witnesses(lab.get_stream("stream-1")):
        lab.retry_walwitness("move", "stream-1", "--to=host-home-0")
    entries = [wait_for_protection(lab, stream) for stream in streams]
    lost_nodes = list_domain_nodes(lab, LOST_DOMAIN)
    assert {lab.nodes[name]["kind"] for name in lost_nodes} == {
        *("etcd", "controller", "witness", "kv")
    }
    assert any("host-home-0" in list_witnesses(entry) for entry in entries)
    for host in json.loads(lab.run_walwitness("status", "--json"))["hosts"]:
        assert host["failure_domain"] == lab.nodes[host["name"]]["failure_domain"]

    lab.kill_nodes(*lost_nodes, wipe=True)

    for workload in workloads:
        workload.verify_history(offline_nodes=lost_nodes)
    # Each new primary shares its domain with one of the two remaining members of etcd.
    lab.wait_for_stream(
        "the status names etcd's quorum",
        lambda entry: "quorum with the primary's failure domain" in entry["unprotected_reason"],
    )
    lab.start_nodes("etcd-home")
    for stream in streams:
        wait_for_protection(lab, stream)


def test_postgres_survives_a_domain_and_is_evacuated_and_back(start_lab):
    lab = start_lab(*LAB_FLAGS, *DOMAIN_FLAGS, lab_type=PostgresLab)
    campaign = Campaign(lab, seed=1)
    try:
        wait_for_protection(lab)
        with pytest.raises(CommandError, match=f"is in failure domain home/{LOST_DOMAIN}"):
            lab.run_walwitness("move", STREAM, "--to=host-home-0")
        lab.kill_nodes(*list_domain_nodes(lab, LOST_DOMAIN), wipe=True)
        lab.wait_for_new_primary(HOME_NODE)
        campaign.clients.wait_for_commit()
        campaign.repair_lab()

        lab.expected_dead_nodes.update(lab.list_database_nodes())
        for flags in ("--to-zone=home", f"--failure-domain={LOST_DOMAIN}"):
            former_primary = wait_for_protection(lab)["primary"]
            assert "loss=none" in lab.run_walwitness("evacuate", flags, "--dry-run")
            assert lab.get_stream()["primary"] == former_primary
            lab.retry_walwitness("evacuate", flags)
            primary, _ = campaign.repair_lab()
            assert (primary == HOME_NODE) != (former_primary == HOME_NODE)
        report = campaign.finish()
    finally:
        campaign.clients.request_stop()
    assert report.violations == []
    assert report.counts["transactions acknowledged"] > 0


@pytest.mark.parametrize(
    "arguments, message",
    [
        (("serve", "--failure-domain=a/b"), "failure domain name 'a/b'"),
        (("controller", "--etcd-failure-domain=etcd1=rack"), "HOST\\[:PORT\\]=ZONE/DOMAIN"),
        (("postgres", "add-standby", STREAM, "db=127.0.0.1:1@home/"), "failure domain name ''"),
    ],
)
def test_invalid_domain_is_refused(arguments, message):
    with pytest.raises(CommandError, match=message):
        run_program("walwitness", *arguments, "--etcd=http://127.0.0.1:1")
