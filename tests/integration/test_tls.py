"""A lab with mutual TLS on every port."""

import pytest
import redis
from lab import HOME_NODE, STREAM, CommandError


def test_failover_and_resync_with_tls(start_lab, start_workload):
    lab = start_lab("--tls")
    workload = start_workload(lab, payload_bytes=50_000)

    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.wait_for_stream("a replica is promoted", lambda entry: entry["primary"] != HOME_NODE)
    lab.start_nodes(HOME_NODE)

    workload.verify_history()


def test_tenant_cannot_use_the_stream_of_another(start_lab):
    lab = start_lab("--tls", "--streams=2")
    lab.set_on_primary("secret", 1)
    term = lab.get_stream()["term"]
    stem = lab.directory / "certificates" / "database+stream-1+stream-1-home"
    lab.tls_files |= {"certificate": f"{stem}.crt", "key": f"{stem}.key"}

    assert lab.create_client("stream-1-home").set("key", 1)
    with pytest.raises(redis.ResponseError, match="(?i)permission.?denied"):
        lab.create_client(HOME_NODE).get("secret")
    with pytest.raises(CommandError):
        lab.run_walwitness("promote", STREAM)

    lab.refresh_nodes()
    assert lab.get_stream()["term"] == term
    lab.tls_files = {}
    with pytest.raises(redis.RedisError):
        lab.create_client(HOME_NODE).get("secret")
