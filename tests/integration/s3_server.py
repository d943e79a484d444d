"""A real S3 server on loopback: the `minio` or `weed` program that WALWITNESS_S3_SERVER names."""

import json
import os
import subprocess
from pathlib import Path

from lab import wait_until
from walwitness_lab.ports import reserve_ports

S3_PROGRAM = os.environ.get("WALWITNESS_S3_SERVER", "")
IS_MINIO = Path(S3_PROGRAM).name == "minio"
BUCKET = "walwitness"
ACCESS_KEY_ID = "test-id"
SECRET_ACCESS_KEY = "test/secret+key"


class S3Server:
    """Has the bucket BUCKET. A client needs `endpoint` and the variables of `environment`."""

    def __init__(self, directory, has_tls=False):
        self.directory = directory
        self.has_tls = has_tls
        self.process = None
        self.reservations = reserve_ports(8)
        self.ports = list(self.reservations)
        self.endpoint = f"{'https' if has_tls else 'http'}://127.0.0.1:{self.ports[0]}"
        self.environment = {
            "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
        }
        (directory / "data").mkdir(parents=True)
        self.certificate_path = directory / "public.crt"
        self.key_path = directory / "private.key"
        if has_tls:
            self.environment["AWS_CA_BUNDLE"] = str(self.certificate_path)
            flags = "-x509 -nodes -newkey rsa:2048 -subj /CN=s3 -addext subjectAltName=IP:127.0.0.1"
            files = ["-out", self.certificate_path, "-keyout", self.key_path]
            arguments = ["openssl", "req", *flags.split(), *files]
            subprocess.run(arguments, check=True, capture_output=True)

    def __enter__(self):
        try:
            self.start_server()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill_server()
        for listener in self.reservations.values():
            listener.close()

    def list_minio_arguments(self):
        flags = [f"--address=127.0.0.1:{self.ports[0]}", f"--certs-dir={self.directory}"]
        return ["server", *flags, self.directory / "data"]

    def list_seaweedfs_arguments(self):
        credential = {"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}
        identity = {"name": "test", "credentials": [credential], "actions": ["Admin"]}
        (self.directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        names = [
            f"{service}.port{suffix}"
            for service in ("s3", "master", "volume", "filer")
            for suffix in ("", ".grpc")
        ]
        flags = dict(zip(names, self.ports)) | {
            "ip": "127.0.0.1",
            "dir": self.directory / "data",
            "s3.config": self.directory / "s3.json",
            "s3.port.iceberg": 0,
            "s3.localSocket": self.directory / "s3.sock",
            "filer.localSocket": self.directory / "filer.sock",
            "master.telemetry": "false",
            "master.volumeSizeLimitMB": 1024,
            "volume.max": 64,
        }
        if self.has_tls:
            flags |= {"s3.cert.file": self.certificate_path, "s3.key.file": self.key_path}
        return ["server", "-s3", *(f"-{name}={value}" for name, value in flags.items())]

    def start_server(self):
        environment = {
            "PATH": os.environ["PATH"],
            "HOME": str(self.directory),
            "MINIO_ROOT_USER": ACCESS_KEY_ID,
            "MINIO_ROOT_PASSWORD": SECRET_ACCESS_KEY,
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
        }
        arguments = self.list_minio_arguments() if IS_MINIO else self.list_seaweedfs_arguments()
        with (self.directory / "server.log").open("a") as log_file:
            self.process = subprocess.Popen(
                [S3_PROGRAM, *arguments], env=environment, stdout=log_file, stderr=log_file
            )

        def has_bucket():
            assert self.process.poll() is None, (self.directory / "server.log").read_text()
            self.send_request("PUT", BUCKET)
            return self.send_request("PUT", f"{BUCKET}/ready") == 200

        wait_until(has_bucket, "the S3 server stores an object")

    def kill_server(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def send_request(self, method, path):
        """Returns the HTTP status, which is 0 without a response."""
        flags = "--silent --output /dev/null --write-out %{http_code} --noproxy * --max-time 30"
        arguments = ["curl", *flags.split(), "--request", method, f"{self.endpoint}/{path}"]
        arguments += ["--aws-sigv4", "aws:amz:us-east-1:s3"]
        arguments += ["--user", f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}"]
        arguments += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        arguments += ["--header", "Content-Length: 0"]
        if self.has_tls:
            arguments += ["--cacert", self.certificate_path]
        return int(subprocess.run(arguments, capture_output=True, text=True).stdout)
