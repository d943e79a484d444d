"""The operator's requests to etcd's JSON gateway, through any running member."""

import base64
import http.client
import json
from urllib.parse import urlsplit

from etcd_backup import derive_password
from lab import CommandError


def encode_base64(text):
    return base64.b64encode(text.encode()).decode()


class EtcdGateway:
    def __init__(self, lab, timeout_seconds):
        self._address = urlsplit(lab.etcd_url).netloc
        self._timeout_seconds = timeout_seconds
        self._context = lab.create_tls_context() if lab.tls_files else None
        self._password = derive_password(lab.tls_files["key"]) if lab.tls_files else None
        self._headers = {}

    def send_request(self, path, request):
        """Raises CommandError on any failure. With TLS, the next request then logs in again."""
        try:
            if self._password and not self._headers:
                credentials = {"name": "operator:lab", "password": self._password}
                response = self._post_json("auth/authenticate", credentials)
                self._headers = {"Authorization": response["token"]}
            return self._post_json(path, request)
        except (OSError, ValueError, http.client.HTTPException) as error:
            self._headers = {}
            raise CommandError(f"{path}: {error!r}") from None

    def _post_json(self, path, request):
        connection = http.client.HTTPConnection(self._address, timeout=self._timeout_seconds)
        if self._context:
            connection = http.client.HTTPSConnection(
                self._address, timeout=self._timeout_seconds, context=self._context
            )
        try:
            connection.request("POST", f"/v3/{path}", json.dumps(request), self._headers)
            response = connection.getresponse()
            if response.status != http.HTTPStatus.OK:
                raise http.client.HTTPException(response.read())
            return json.load(response)
        finally:
            connection.close()
