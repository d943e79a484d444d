"""Runs a distributed MinIO server with TLS on the machines of the role `store`."""

import hashlib
import shutil
import subprocess
from pathlib import Path

from machine import Machine
from topology import STORE_IDENTITY

PORT = 9000
BUCKET = "logs"
ACCESS_KEY_ID = "walwitness"
REGION = "us-east-1"
PARITY_COUNT = 2


def get_secret_key(machine: Machine) -> str:
    key = Path(f"{machine.get_key_stem(STORE_IDENTITY)}.key").read_bytes()
    return hashlib.sha256(key).hexdigest()[:32]


def list_endpoints(machine: Machine) -> list[str]:
    return [f"https://{s.address}:{PORT}" for s in machine.topology.list_services("store")]


def list_store_flags(machine: Machine) -> list[str]:
    """Returns a log host's flags, or none if the topology has no store."""
    if not (endpoints := list_endpoints(machine)):
        return []
    return [f"--object-store=s3://{BUCKET}/fleet", f"--object-store-endpoint={endpoints[0]}"]


def get_store_environment(machine: Machine) -> dict[str, str]:
    if not list_endpoints(machine):
        return {}
    return {
        "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
        "AWS_SECRET_ACCESS_KEY": get_secret_key(machine),
        "AWS_REGION": REGION,
        "AWS_CA_BUNDLE": f"{machine.key_directory}/ca.crt",
        "AWS_EC2_METADATA_DISABLED": "true",
    }


def start_store(machine: Machine, program: Path, drive_directory: Path) -> None:
    """Starts this machine's member of MinIO. --drive-directory is the same on every machine."""
    if not machine.list_services("store"):
        return
    certificate_directory = machine.work_directory / "store-certificates"
    (certificate_directory / "CAs").mkdir(parents=True, exist_ok=True)
    stem = machine.get_key_stem(STORE_IDENTITY)
    shutil.copy(f"{stem}.crt", certificate_directory / "public.crt")
    shutil.copy(f"{stem}.key", certificate_directory / "private.key")
    shutil.copy(machine.key_directory / "ca.crt", certificate_directory / "CAs")
    drive_directory.mkdir(parents=True, exist_ok=True)
    drives = [f"{endpoint}{drive_directory.absolute()}" for endpoint in list_endpoints(machine)]
    environment = {
        "HOME": str(machine.work_directory),
        "MINIO_ROOT_USER": ACCESS_KEY_ID,
        "MINIO_ROOT_PASSWORD": get_secret_key(machine),
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
        # Allows a drive on the root file system.
        "MINIO_CI_CD": "1",
    }
    if len(drives) == 1:
        drives = [str(drive_directory.absolute())]
    else:
        environment["MINIO_STORAGE_CLASS_STANDARD"] = f"EC:{PARITY_COUNT}"
    command = [str(program.absolute()), "server", f"--address={machine.address}:{PORT}"]
    command += [f"--certs-dir={certificate_directory}", *drives]
    machine.start_process("store", command, environment)


def create_bucket(machine: Machine) -> None:
    """Waits up to a minute for the store, and creates its bucket."""
    command = ["curl", "--silent", "--show-error", "--fail", "--request", "PUT", "--config", "-"]
    command += ["--retry", "60", "--retry-delay", "1", "--retry-connrefused"]
    command += ["--cacert", f"{machine.key_directory}/ca.crt"]
    command += ["--aws-sigv4", f"aws:amz:{REGION}:s3"]
    command += ["--header", f"x-amz-content-sha256: {hashlib.sha256().hexdigest()}"]
    subprocess.run(
        [*command, f"{list_endpoints(machine)[0]}/{BUCKET}"],
        input=f"user = {ACCESS_KEY_ID}:{get_secret_key(machine)}".encode(),
        check=True,
    )
