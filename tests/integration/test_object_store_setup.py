"""The flags of an object store, its errors and its metrics."""

import os
import subprocess

import pytest
from lab import LOG_HOST, CommandError, run_program, wait_until
from s3_server import BUCKET, SECRET_ACCESS_KEY

AVAILABLE_SERIES = "walwitness_object_store_available"


def check_store(*flags, **environment):
    return run_program("walwitness", "object-store", "check", *flags, env=os.environ | environment)


def wait_for_store_error(lab, text):
    wait_until(lambda: text in lab.run_walwitness("status", "--problems"), f"status has '{text}'")
    assert lab.read_metrics(LOG_HOST)[AVAILABLE_SERIES] == 0


def wait_for_store(lab):
    wait_until(lambda: lab.read_metrics(LOG_HOST)[AVAILABLE_SERIES], "the store is available")


def test_check_leaves_no_object(tmp_path):
    output = check_store(f"--object-store={tmp_path.as_uri()}", "--size=40MiB")
    assert "belongs to no cluster" in output and "remove work" in output
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    "setting, message",
    [
        ('object_store = "/mnt/store"', "must be s3://BUCKET/PREFIX"),
        ('object_store = ""', "must be s3://BUCKET/PREFIX"),
        ('object_store = "s3://id:SECRET@bucket"', "credentials in AWS's variables"),
        ('object_store = "file:///mnt/store"', "needs --etcd"),
        ('object_store_endpoint = "http://127.0.0.1:1"', "needs --object-store"),
    ],
)
def test_serve_refuses_invalid_settings(tmp_path, setting, message):
    (tmp_path / "serve.toml").write_text(setting)
    flags = (f"--config={tmp_path}/serve.toml", f"--data-directory={tmp_path}/journal")
    with pytest.raises(CommandError, match=message) as failure:
        run_program("walwitness", "serve", "--listen=127.0.0.1:0", *flags, timeout=90)
    assert "SECRET" not in str(failure.value)


def test_log_host_serves_while_its_store_is_missing_or_foreign(start_lab, tmp_path):
    store, other_store = tmp_path / "store", tmp_path / "other"
    flags = ("--log-hosts=1", "--no-auto-failover")
    with pytest.raises(CommandError, match=f"directory {store} does not exist"):
        start_lab(f"--object-store={store.as_uri()}")
    store.mkdir()
    lab = start_lab(*flags, f"--object-store={store.as_uri()}")
    with pytest.raises(CommandError, match="another cluster needs an unused prefix"):
        start_lab(f"--object-store={store.as_uri()}")
    other_store.mkdir()
    start_lab(*flags, "--replicas=0", f"--object-store={other_store.as_uri()}")

    lab.stop_nodes(LOG_HOST)
    store.rename(tmp_path / "unmounted")
    lab.start_nodes(LOG_HOST)
    lab.set_on_primary("key", "missing")
    wait_for_store_error(lab, f"{LOG_HOST} cannot use its object store")
    series = 'walwitness_object_store_errors_total{operation="get",error="invalid_argument"}'
    assert lab.read_metrics(LOG_HOST)[series] > 0

    other_store.rename(store)
    wait_for_store_error(lab, "belongs to another cluster")
    lab.set_on_primary("key", "foreign")

    store.rename(other_store)
    (tmp_path / "unmounted").rename(store)
    wait_for_store(lab)


def test_s3_errors_name_their_cause(start_s3_server):
    server = start_s3_server(has_tls=True)
    flags = [f"--object-store-endpoint={server.endpoint}", f"--object-store=s3://{BUCKET}/a"]
    assert "If-None-Match" not in check_store(*flags, **server.environment)
    for variables, message in (
        ({"AWS_SECRET_ACCESS_KEY": "wrong"}, "SignatureDoesNotMatch.*correct the credentials"),
        ({"AWS_ACCESS_KEY_ID": "wrong"}, "InvalidAccessKeyId.*from AWS_ACCESS_KEY_ID"),
        ({"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""}, "no credentials are configured"),
        ({"AWS_CA_BUNDLE": ""}, "certificate.*AWS_CA_BUNDLE"),
    ):
        with pytest.raises(CommandError, match=message):
            check_store(*flags, **server.environment | variables)
    with pytest.raises(CommandError, match="NoSuchBucket.*create the bucket"):
        check_store(flags[0], "--object-store=s3://missing/a", **server.environment)


def test_s3_outage_and_new_keys_need_no_restart(start_lab, start_s3_server, tmp_path, monkeypatch):
    server = start_s3_server()
    keys = "\n".join(["[default]", *map("=".join, server.environment.items())])
    (tmp_path / "keys").write_text(keys)
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "keys"))
    flags = (f"--object-store=s3://{BUCKET}/a", f"--object-store-endpoint={server.endpoint}")
    lab = start_lab("--log-hosts=1", "--no-auto-failover", *flags)

    server.kill_server()
    lab.kill_nodes(LOG_HOST)
    (tmp_path / "keys").write_text(keys.replace(SECRET_ACCESS_KEY, SECRET_ACCESS_KEY + "-old"))
    lab.start_nodes(LOG_HOST)
    lab.set_on_primary("key", "down")
    wait_for_store_error(lab, f"{LOG_HOST} cannot use its object store")
    server.start_server()
    wait_for_store_error(lab, "SignatureDoesNotMatch")
    status = lab.run_walwitness("status", "--json")
    (tmp_path / "keys").write_text(keys)
    wait_for_store(lab)

    assert SECRET_ACCESS_KEY not in status
    arguments = ["grep", "-rlF", SECRET_ACCESS_KEY, lab.directory]
    assert subprocess.run(arguments, capture_output=True, text=True).stdout == ""
