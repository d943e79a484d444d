"""Runs the conformance test of src/object_store against a real S3 server."""

import os
import subprocess

import pytest
from lab import PROGRAM_DIRECTORY
from s3_server import ACCESS_KEY_ID, IS_MINIO, SECRET_ACCESS_KEY


def run_conformance_test(server, environment):
    result = subprocess.run(
        [PROGRAM_DIRECTORY.parent / "test/object_store_test", "--gtest_filter=*Conformance*/S3"],
        env=os.environ | environment | {"WALWITNESS_TEST_S3_ENDPOINT": server.endpoint},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    assert result.returncode == 0 and "[       OK ]" in result.stdout, result.stdout
    return result.stdout


@pytest.mark.parametrize("has_tls", [False, True])
def test_s3_store_conforms(start_s3_server, has_tls):
    server = start_s3_server(has_tls)
    run_conformance_test(server, server.environment)


@pytest.mark.skipif(not IS_MINIO, reason="needs MinIO's Security Token Service")
def test_s3_store_conforms_with_temporary_credentials(start_s3_server, tmp_path):
    server = start_s3_server(has_tls=True)
    (tmp_path / "config").write_text(
        f"[default]\nca_bundle = {server.certificate_path}\nsource_profile = user\n"
        "role_arn = arn:minio:iam:::role/unused\n"
        f"[profile user]\naws_access_key_id = {ACCESS_KEY_ID}\n"
        f"aws_secret_access_key = {SECRET_ACCESS_KEY}\n"
    )
    output = run_conformance_test(server, {"AWS_CONFIG_FILE": str(tmp_path / "config")})
    assert "uses credentials from AWS profile 'default'" in output
