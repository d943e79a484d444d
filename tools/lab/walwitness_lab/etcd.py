"""The lab's etcd members, one per region."""

import http.client
import json
from pathlib import Path
from typing import Any

from .model import NODE_HOST, PROXY_HOST, Lab, LabError, Node
from .processes import Command, get_process_state
from .tls import (
    OPERATOR_IDENTITY,
    create_operator_context,
    derive_etcd_password,
    get_identity,
    get_tls_files,
)
from .waiting import wait_until_ready

STREAMS_PER_THREAD = 10


def get_client_url(lab: Lab, member: Node) -> str:
    return f"{lab.url_scheme}://{member.client_address}"


def get_peer_url(lab: Lab, member: Node) -> str:
    """etcd bypasses the redirect library, so members advertise the proxy to each other."""
    return f"{lab.url_scheme}://{PROXY_HOST}:{member.peer_port}"


def get_client_urls(lab: Lab, region: str) -> str:
    """Returns the comma-separated URLs of all members, with the member of `region` first."""
    members = sorted(lab.select_nodes("etcd"), key=lambda member: member.region != region)
    return ",".join(get_client_url(lab, member) for member in members)


def has_data(member: Node) -> bool:
    return any(Path(member.data_directory).glob("member/wal/*.wal"))


def build_etcd_command(lab: Lab, member: Node, is_joining: bool) -> Command:
    members = lab.select_nodes("etcd")
    round_trip_ms = round(1000 * (lab.options.region_rtt + lab.options.region_jitter))
    heartbeat_ms = max(50, round_trip_ms)
    flags = {
        "name": member.name,
        "data-dir": member.data_directory,
        "listen-client-urls": get_client_url(lab, member),
        "advertise-client-urls": get_client_url(lab, member),
        "listen-peer-urls": f"{lab.url_scheme}://{member.peer_address}",
        "initial-advertise-peer-urls": get_peer_url(lab, member),
        "initial-cluster": ",".join(f"{peer.name}={get_peer_url(lab, peer)}" for peer in members),
        "initial-cluster-token": lab.identifier,
        "initial-cluster-state": "existing" if is_joining else "new",
        "heartbeat-interval": heartbeat_ms,
        "election-timeout": min(10 * heartbeat_ms, 50000),
        "pre-vote": "true",
        "auto-compaction-retention": "10s",
        "logger": "zap",
    }
    if files := get_tls_files(lab, get_identity(member)):
        for prefix in ("", "peer-"):
            flags[f"{prefix}trusted-ca-file"] = files["ca"]
            flags[f"{prefix}cert-file"] = files["certificate"]
            flags[f"{prefix}key-file"] = files["key"]
        flags["peer-client-cert-auth"] = "true"
        flags["peer-cert-allowed-cn"] = get_identity(member)
        flags["bcrypt-cost"] = 4
        flags["max-txn-ops"] = 1
    # With a thread for each core, the Go runtime's wake-ups cost more than a small lab's requests.
    environment = {"GOMAXPROCS": str(1 + lab.options.streams // STREAMS_PER_THREAD)}
    return Command(["etcd", *(f"--{name}={value}" for name, value in flags.items())], environment)


def send_request(lab: Lab, member: Node, path: str, body: dict[str, Any]) -> Any:
    """Sends a request as the operator."""
    headers = {}
    if lab.is_access_granted:
        credentials = {"name": OPERATOR_IDENTITY, "password": derive_etcd_password(lab)}
        response = post_json(lab, member, "auth/authenticate", credentials, {})
        headers["Authorization"] = response["token"]
    return post_json(lab, member, path, body, headers)


def post_json(
    lab: Lab, member: Node, path: str, body: dict[str, Any], headers: dict[str, str]
) -> Any:
    connection = http.client.HTTPConnection(NODE_HOST, member.client_port, timeout=5)
    if lab.options.tls:
        context = create_operator_context(lab)
        connection = http.client.HTTPSConnection(
            NODE_HOST, member.client_port, timeout=5, context=context
        )
    try:
        connection.request("POST", f"/v3/{path}", json.dumps(body), headers)
        response = connection.getresponse()
        text = response.read().decode()
    except http.client.HTTPException as error:
        raise LabError(f"{member.name}: {path}: {error!r}") from None
    finally:
        connection.close()
    if response.status != http.HTTPStatus.OK:
        raise LabError(f"{member.name}: {path}: {text.strip()}")
    return json.loads(text)


def count_registered_nodes(lab: Lab, member: Node) -> int:
    # Base64 of "/walwitness/nodes/" and of its successor "/walwitness/nodes0".
    key_range = {"key": "L3dhbHdpdG5lc3Mvbm9kZXMv", "range_end": "L3dhbHdpdG5lc3Mvbm9kZXMw"}
    response = send_request(lab, member, "kv/range", key_range | {"count_only": True})
    return int(response.get("count", 0))


def wait_until_serving(lab: Lab, member: Node) -> None:
    """A joining member accepts connections long before it has the data to answer them."""
    wait_until_ready(lab, member, lambda: count_registered_nodes(lab, member))


def replace_member(lab: Lab, member: Node) -> None:
    """Gives a member that lost its data a new identity; Raft forbids it to vote under the old."""
    peers = [peer for peer in lab.select_nodes("etcd") if peer is not member]
    for peer in peers:
        if get_process_state(lab, peer.name) != "running":
            raise LabError(f"{member.name} has no data and can rejoin only while {peer.name} runs")
    peer_urls = [get_peer_url(lab, member)]

    def update_membership() -> None:
        for entry in send_request(lab, peers[0], "cluster/member/list", {})["members"]:
            if entry["peerURLs"] == peer_urls:
                if "name" not in entry:
                    return
                send_request(lab, peers[0], "cluster/member/remove", {"ID": entry["ID"]})
        send_request(lab, peers[0], "cluster/member/add", {"peerURLs": peer_urls})

    wait_until_ready(lab, peers[0], update_membership)
    # The joining member validates its peer list against whichever peer answers first.
    wait_until_serving(lab, peers[1])
