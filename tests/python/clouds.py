"""Regions whose buckets have the protocols of Google Cloud Storage and Azure Blob Storage."""

import base64
import email.utils
import hmac
import os
import re
import shutil
import subprocess
import urllib.request

import pytest

from cluster import TARGET_DIRECTORY, TIMEOUT_S
from regions import SECRET, Region


class GoogleRegion(Region):
    bucket_url = "gs://logkv/root"

    def _start_bucket(self, _profile):
        super()._start_bucket("google")
        self.variables = {
            "GOOGLE_BASE_URL": self.variables["AWS_ENDPOINT_URL"],
            "GOOGLE_ALLOW_HTTP": "true",
            "GOOGLE_BEARER_TOKEN": SECRET,
        }

    def list_objects(self, prefix):
        return {name.removeprefix("root/") for name in super().list_objects(f"root/{prefix}")}


class AzureRegion(Region):
    bucket_url = "az://logkv/root"

    def _start_bucket(self, _profile):
        path = f"{TARGET_DIRECTORY / 'tools/bin'}{os.pathsep}{os.environ['PATH']}"
        if not (program := shutil.which("azurite-blob", path=path)):
            pytest.skip("the tests of Azure need `azurite-blob` on PATH (npm install -g azurite)")
        key = base64.b64encode(SECRET.encode()).decode()
        command = [program, "--blobHost=127.0.0.1", "--blobPort=0", "--inMemoryPersistence"]
        self.bucket = subprocess.Popen(
            [*command, "--disableTelemetry", "--silent"],
            env=os.environ | {"AZURITE_ACCOUNTS": f"account:{key}"},
            stdout=subprocess.PIPE,
            text=True,
        )
        self._stack.enter_context(self.bucket)
        self._stack.callback(self.bucket.kill)
        origin = next(line for line in self.bucket.stdout if "listens on" in line).split()[-1]
        self._endpoint = f"{origin}/account"
        fields = f"AccountName=account;AccountKey={key};BlobEndpoint={self._endpoint}"
        self.variables = {"AZURE_STORAGE_CONNECTION_STRING": fields, "AZURE_ALLOW_HTTP": "true"}
        self._send_container_request("PUT")

    def _send_container_request(self, method, **parameters):
        parameters = sorted((parameters | {"restype": "container"}).items())
        headers = {"x-ms-date": email.utils.formatdate(usegmt=True), "x-ms-version": "2023-11-03"}
        lines = [method, *[""] * 11, *map(":".join, headers.items()), "/account/account/logkv"]
        text = "\n".join([*lines, *map(":".join, parameters)])
        signature = base64.b64encode(hmac.digest(SECRET.encode(), text.encode(), "sha256"))
        headers["Authorization"] = f"SharedKey account:{signature.decode()}"
        url = f"{self._endpoint}/logkv?{'&'.join(map('='.join, parameters))}"
        request = urllib.request.Request(url, headers=headers, method=method)
        with urllib.request.urlopen(request, timeout=TIMEOUT_S) as response:
            return response.read().decode()

    def list_objects(self, prefix):
        listing = self._send_container_request("GET", comp="list", prefix=f"root/{prefix}")
        return set(re.findall("<Name>root/(.*?)</Name>", listing))
