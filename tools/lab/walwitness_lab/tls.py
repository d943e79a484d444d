"""Identities and certificate files of a lab that runs with --tls."""

import hashlib
import ssl
import subprocess
from collections.abc import Mapping

from .model import Lab, Node

OPERATOR_IDENTITY = "operator:lab"
LIBPQ_VARIABLES = {"ca": "PGSSLROOTCERT", "certificate": "PGSSLCERT", "key": "PGSSLKEY"}


def get_identity(node: Node) -> str:
    if node.kind == "etcd":
        return "etcd:lab"  # etcd admits only one common name on its peer port.
    return f"database:{node.stream}:{node.name}" if node.stream else f"{node.kind}:{node.name}"


def get_tls_files(lab: Lab, identity: str = OPERATOR_IDENTITY) -> dict[str, str]:
    """Returns the paths `ca`, `certificate` and `key`, or nothing without TLS."""
    if not lab.options.tls:
        return {}
    stem = lab.certificate_directory / identity.replace(":", "+")
    authority = lab.certificate_directory / "ca.crt"
    return {"ca": str(authority), "certificate": f"{stem}.crt", "key": f"{stem}.key"}


def get_libpq_environment(files: Mapping[str, str]) -> dict[str, str]:
    """Makes libpq verify servers with `files["ca"]`, and present the certificate in `files`."""
    return {LIBPQ_VARIABLES[name]: path for name, path in files.items()}


def derive_etcd_password(lab: Lab) -> str:
    """Returns the operator's password, as docs/security.md defines it."""
    command = ["openssl", "pkey", "-outform", "DER", "-in", get_tls_files(lab)["key"]]
    key = subprocess.run(command, check=True, capture_output=True).stdout
    return hashlib.sha256(key + b"walwitness etcd password, version 1").hexdigest()


def create_operator_context(lab: Lab) -> ssl.SSLContext:
    files = get_tls_files(lab)
    context = ssl.create_default_context(cafile=files["ca"])
    context.load_cert_chain(files["certificate"], files["key"])
    return context
