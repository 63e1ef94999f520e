"""Checks deploy/ against processes that run with the settings of the Kubernetes manifests."""

import contextlib
import datetime
import itertools
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path
from types import SimpleNamespace

import pytest
import yaml
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

import logkv
from client_drivers import Settings, TypeScriptDriver, expect_error
from cluster import (
    BINARY,
    REPOSITORY,
    TIMEOUT_S,
    read_items,
    run_process,
    send_request,
    start_cluster,
    wait_until,
)

DEPLOY = REPOSITORY / "deploy"
ADMIN_TOKEN = "admin-token-of-the-deployment-test"
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test-secret"}
PROMTOOL = shutil.which("promtool") or shutil.which("promtool", path=Path(sys.executable).parent)


def load_yaml(name):
    return next(yaml.safe_load_all((DEPLOY / name).read_text()))


def load_container(role):
    """Returns the container of `role`, its literal variables and its cluster secret."""
    [container] = load_yaml(f"kubernetes/{role}.yaml")["spec"]["template"]["spec"]["containers"]
    [config_map] = load_yaml("kubernetes/kustomization.yaml")["configMapGenerator"]
    variables = dict(literal.split("=") for literal in config_map["literals"])
    variables |= {each["name"]: each["value"] for each in container["env"] if "value" in each}
    secret_names = {each["name"] for each in container["env"]} & {"LOGKV_CLUSTER_SECRETS"}
    variables |= dict.fromkeys(secret_names, "cluster-secret-of-the-deployment-test")
    return container, variables


def list_rules():
    return load_yaml("prometheus/alerts.yml")["groups"][0]["rules"]


def list_dashboard_queries():
    panels = json.loads((DEPLOY / "grafana/dashboard.json").read_text())["panels"]
    return [target["expr"] for panel in panels for target in panel["targets"]]


def write_certificates(directory):
    """Writes the files of the TLS secret, for the host `localhost`."""
    authority_key, key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
    now, day = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=1)
    for name, subject_key, extension in (
        ("ca", authority_key, x509.BasicConstraints(ca=True, path_length=None)),
        ("tls", key, x509.SubjectAlternativeName([x509.DNSName("localhost")])),
    ):
        issuer, subject = (x509.Name.from_rfc4514_string(f"CN={each}") for each in ("ca", name))
        builder = x509.CertificateBuilder(
            issuer,
            subject,
            subject_key.public_key(),
            x509.random_serial_number(),
            now - day,
            now + day,
        )
        certificate = builder.add_extension(extension, True).sign(authority_key, hashes.SHA256())
        (directory / f"{name}.crt").write_bytes(
            certificate.public_bytes(serialization.Encoding.PEM)
        )
    key_format = (serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8)
    (directory / "tls.key").write_bytes(
        key.private_bytes(*key_format, serialization.NoEncryption())
    )


@pytest.fixture(scope="module")
def ports():
    """A port for each port of the manifests. It stays bound, so that no concurrent test gets it."""
    with contextlib.ExitStack() as stack:
        ports = {}
        for manifest_port in ("7460", "7470", "7471", "7472", "7473", "7480", "9100"):
            reservation = stack.enter_context(socket.socket())
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            ports[manifest_port] = str(reservation.getsockname()[1])
        yield ports


@contextlib.contextmanager
def run_role(arguments, variables):
    environment = {**os.environ, **CREDENTIALS, "LOGKV_ADMIN_TOKEN": ADMIN_TOKEN, **variables}
    with run_process([BINARY, *arguments], env=environment, stdout=subprocess.PIPE) as process:
        assert b"is ready" in process.stdout.readline()
        yield


@pytest.fixture(scope="module")
def deployment(tmp_path_factory, ports):
    """One process of each role, with only the hosts, ports and paths of the manifests replaced."""
    directory = tmp_path_factory.mktemp("deployment")
    write_certificates(directory)
    replacements = {
        **ports,
        "0.0.0.0": "127.0.0.1",
        "$(POD_NAME).nodes.$(POD_NAMESPACE).svc": "localhost",
        "/etc/logkv": str(directory),
        "/var/cache/logkv": str(directory / "cache"),
        "BUCKET": "logkv",
    }
    pattern = re.compile("|".join(map(re.escape, replacements)))
    bucket_address = f"127.0.0.1:{ports['7460']}"
    bucket_variables = {"AWS_ENDPOINT_URL": f"http://{bucket_address}", "AWS_ALLOW_HTTP": "true"}
    with contextlib.ExitStack() as stack:
        arguments = ["--data-dir", directory / "bucket", "--listen", bucket_address]
        stack.enter_context(run_role(["bucket", "--profile", "instant", *arguments], {}))
        urls, role_variables = {}, {}
        for role in ("sequencer", "compute"):
            container, variables = load_container(role)
            for name, value in variables.items():
                variables[name] = pattern.sub(lambda match: replacements[match[0]], value)
            role_variables[role] = variables | bucket_variables
            stack.enter_context(run_role(container["args"], role_variables[role]))
            [port] = [
                each["containerPort"] for each in container["ports"] if each["name"] == "https"
            ]
            urls[role] = f"https://localhost:{ports[str(port)]}"
        yield SimpleNamespace(
            urls=urls,
            variables=role_variables,
            ca_certificate=directory / "ca.crt",
            bucket_url=f"http://{bucket_address}",
        )


def fetch_text(deployment, role, path):
    context = ssl.create_default_context(cafile=deployment.ca_certificate)
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT  # The certificates have no key identifiers.
    url = deployment.urls[role] + path
    with urllib.request.urlopen(url, context=context, timeout=TIMEOUT_S) as response:
        return response.read().decode()


def create_client(deployment, tenant, hosts=("localhost",), **options):
    options = {"ca_certificate": deployment.ca_certificate, **options}
    urls = [deployment.urls["compute"].replace("localhost", host) for host in hosts]
    return logkv.Client(urls, ADMIN_TOKEN, tenant=tenant, **options)


@pytest.mark.parametrize("role", ["sequencer", "compute"])
def test_manifest_has_only_known_settings_and_probes(deployment, role):
    container, variables = load_container(role)
    help_text = "".join(
        subprocess.check_output([BINARY, command, "--help"], text=True)
        for command in (role, "status")
    )
    assert set(variables) <= set(re.findall(r"[A-Z_]+", help_text))
    probes = [value["httpGet"] for name, value in container.items() if name.endswith("Probe")]

    def are_probes_passing():
        with contextlib.suppress(urllib.error.HTTPError):
            return {fetch_text(deployment, role, probe["path"]) for probe in probes} == {"ok\n"}

    wait_until(are_probes_passing, "every probe passes")
    assert fetch_text(deployment, role, "/readyz?probe=1") == "ok\n"


@pytest.mark.parametrize("command", ["status", "verify"])
def test_command_needs_only_the_variables_of_a_compute_pod(deployment, command):
    variables = {"LOGKV_ADMIN_TOKEN": ADMIN_TOKEN, **deployment.variables["compute"]}
    for name, value in variables.items():
        variables[name] = re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], value)
    subprocess.run([BINARY, command], env=CREDENTIALS | variables, check=True, timeout=TIMEOUT_S)


@pytest.mark.parametrize("has_same_secret", [True, False])
def test_standby_is_ready_only_once_it_has_joined(deployment, ports, has_same_secret):
    variables = deployment.variables["sequencer"] | {
        "LOGKV_LISTEN": f"127.0.0.1:{ports['7472']}",
        "LOGKV_ADVERTISE": f"localhost:{ports['7472']}",
        "LOGKV_METRICS_LISTEN": f"127.0.0.1:{ports['7473']}",
    }
    if not has_same_secret:
        variables["LOGKV_CLUSTER_SECRETS"] += "-changed"
    urls = {"standby": f"https://localhost:{ports['7473']}"}
    standby = SimpleNamespace(urls=urls, ca_certificate=deployment.ca_certificate)

    def is_ready():
        with contextlib.suppress(urllib.error.HTTPError):
            return fetch_text(standby, "standby", "/readyz")

    with run_role(["sequencer"], variables):
        if has_same_secret:
            wait_until(is_ready, "the standby is ready")
        else:
            wait_until(
                lambda: 'cluster_secret"} 2' in fetch_text(standby, "standby", "/metrics"),
                "the standby reports its refusal, and that it claims no epoch",
            )
            assert not is_ready()


@pytest.mark.skipif(not shutil.which("jq"), reason="the script needs `jq` on PATH")
@pytest.mark.parametrize(
    ("count", "expected"),
    [(1, ["drain --wait 1 2"]), (3, ["undrain 2"]), (6, ["undrain 2 4"])],
)
def test_scaling_drains_exactly_the_removed_nodes_first(tmp_path, count, expected):
    url = "https://compute-{}.nodes.logkv.svc:7480"
    status = json.dumps({"drains": [{"url": url.format(index)} for index in (2, 4)]})
    (tmp_path / "kubectl").write_text(
        f"""#!/bin/sh
        case "$*" in *" get "*) echo 3;; *" status "*) echo '{status}';; *) echo "$*";; esac"""
    )
    (tmp_path / "kubectl").chmod(0o755)
    output = subprocess.check_output(
        [DEPLOY / "kubernetes/scale-compute", str(count)],
        env={"PATH": f"{tmp_path}:{os.environ['PATH']}"},
        text=True,
    )
    *commands, scaling = re.sub(url.format(r"(\d)"), r"\1", output).splitlines()
    assert [command.split("logkv node ")[1] for command in commands] == expected
    assert scaling.endswith(f"--current-replicas 3 --replicas {count}")


def test_python_client_uses_tls(deployment, tenant):
    with create_client(deployment, tenant) as client, client.watch() as watch:
        commit = client.put("key", "value")
        assert client.get("key").txid == read_items(watch, 1)[0].txid == commit.txid


@pytest.mark.parametrize("cause", ["authority", "host_name"])
def test_python_client_reports_a_refused_certificate_without_retrying(deployment, tenant, cause):
    options = {"ca_certificate": None} if cause == "authority" else {"hosts": ["127.0.0.1"]}
    with create_client(deployment, tenant, **options) as client:
        for call in (lambda: client.put("key", ""), client.watch):
            # Retries would end with `UnavailableError`.
            with pytest.raises(logkv.InvalidArgumentError, match="check the host name and the CA"):
                call()


def test_python_client_names_a_wrong_scheme_without_retrying(deployment, cluster, tenant):
    for url, remedy in (
        (deployment.urls["compute"].replace("https", "http"), "requires TLS; use an https://"),
        (cluster.urls[0].replace("http", "https"), "does not use TLS; use an http://"),
    ):
        with (
            logkv.Client(url, ADMIN_TOKEN, tenant=tenant) as client,
            pytest.raises(logkv.InvalidArgumentError, match=remedy),
        ):
            client.put("key", "")


def test_python_client_reads_its_authorities_for_each_connection(deployment, tenant, tmp_path):
    write_certificates(tmp_path)
    with create_client(deployment, tenant, ca_certificate=tmp_path / "ca.crt") as client:
        with pytest.raises(logkv.InvalidArgumentError):
            client.get("key")
        pem = "\ufeff" + deployment.ca_certificate.read_text()
        (tmp_path / "ca.crt").write_text(pem, "utf-8", newline="\r\n")

        def try_write():
            with contextlib.suppress(logkv.InvalidArgumentError):
                return client.put("key", "")

        wait_until(try_write, "a connection trusts the new authority")


def test_python_client_skips_one_endpoint_with_a_refused_certificate(deployment):
    # The tenant selects the first endpoint to try.
    for tenant in (f"certificate-{index}" for index in range(8)):
        with create_client(deployment, tenant, hosts=["127.0.0.1", "localhost"]) as client:
            client.put("key", "")


def test_typescript_client_uses_tls(deployment, tenant, tmp_path):
    path = tmp_path / "ca.crt"
    path.write_text("\ufeff" + deployment.ca_certificate.read_text(), "utf-8", newline="\r\n")
    settings = Settings([deployment.urls["compute"]], ADMIN_TOKEN, tenant, ca_certificate=str(path))
    with TypeScriptDriver(settings) as driver:
        watch = driver.open_stream("watch", after=0)
        assert driver.put_value("key", "value") == next(watch).txid


def test_typescript_client_names_a_tls_mismatch_without_retrying(deployment, cluster, tenant):
    url, path = deployment.urls["compute"], str(deployment.ca_certificate)
    for endpoint, ca_certificate, remedy in (
        (url, None, "check the host name and the CA"),
        (url.replace("localhost", "127.0.0.1"), path, "check the host name and the CA"),
        (url.replace("https", "http"), None, "requires TLS; use an https://"),
        (cluster.urls[0].replace("http", "https"), None, "does not use TLS; use an http://"),
    ):
        settings = Settings([endpoint], ADMIN_TOKEN, tenant, ca_certificate=ca_certificate)
        with TypeScriptDriver(settings) as driver, expect_error("invalid_argument", remedy):
            driver.put_value("key", "")


@pytest.fixture
def follower_url(deployment, ports, tmp_path):
    address = f"127.0.0.1:{ports['9100']}"
    command = [BINARY, "backup", tmp_path, "--follow", "--metrics-listen", address]
    variables = CREDENTIALS | deployment.variables["sequencer"]
    with run_process(command, env=variables, stderr=subprocess.PIPE) as process:
        assert b"serving metrics" in process.stderr.readline()
        yield f"http://{address}"


def test_processes_export_every_metric_of_the_rules_and_the_dashboard(
    deployment, tenant, follower_url
):
    queries = [rule["expr"] for rule in list_rules()] + list_dashboard_queries()
    missing_names = set(re.findall(r"logkv_\w+", " ".join(queries)))
    assert len(missing_names) > 20
    # Error counters appear with their first error.
    fault = {"method": "PUT", "prefix": "index/", "action": "fail", "probability": 0.3}
    send_request("PUT", f"{deployment.bucket_url}/_control/faults", ADMIN_TOKEN, [fault])
    with create_client(deployment, tenant) as client:
        with pytest.raises(logkv.FutureTxidError):
            client.get("key", as_of=1 << 50)
        tenant_indexes = itertools.count()

        def has_every_metric():
            client.with_tenant(f"{tenant}-{next(tenant_indexes)}").put("key", "value")
            texts = [fetch_text(deployment, role, "/metrics") for role in deployment.urls]
            for text in [*texts, send_request("GET", f"{follower_url}/metrics", "")]:
                missing_names.difference_update(re.findall(r"^logkv_\w+", text, re.MULTILINE))
            return not missing_names

        wait_until(has_every_metric, missing_names)


@pytest.mark.parametrize("role", ["sequencer", "compute"])
def test_process_that_fails_a_probe_is_killed_within_a_minute(role):
    """A probe inherits the pod's grace period, whose default is 30 s, unless it has its own."""
    pod = load_yaml(f"kubernetes/{role}.yaml")["spec"]["template"]["spec"]
    container, field = load_container(role)[0], "terminationGracePeriodSeconds"
    for name in container.keys() & {"livenessProbe", "startupProbe"}:
        assert container[name].get(field, pod.get(field, 30)) <= 60, name


def test_each_alert_is_documented():
    manual = (REPOSITORY / "docs/monitoring.md").read_text()
    assert set(re.findall(r"`(Logkv\w+)`", manual)) == {rule["alert"] for rule in list_rules()}


@pytest.mark.skipif(not PROMTOOL, reason="the alert rules' tests need `promtool` on PATH")
def test_alerts_fire_as_expected_and_queries_are_valid(tmp_path):
    rules = [
        {"record": f"query_{index}", "expr": query.replace("$__rate_interval", "1m")}
        for index, query in enumerate(list_dashboard_queries())
    ]
    (tmp_path / "queries.yml").write_text(yaml.dump({"groups": [{"name": "all", "rules": rules}]}))
    for arguments in (
        ["check", "rules", tmp_path / "queries.yml"],
        ["test", "rules", DEPLOY / "prometheus/alerts.test.yml"],
    ):
        subprocess.run([PROMTOOL, *arguments], check=True)


def test_startup_probe_does_not_wait_for_a_shard_without_a_warm_replica(tmp_path):
    path = load_container("compute")[0]["startupProbe"]["httpGet"]["path"]
    with start_cluster(tmp_path, "--compute-nodes=1", "--shards=1") as cluster:
        [node] = cluster.read_description()["compute_nodes"]

        def get_shard():
            return json.loads(cluster.send_request("GET", "/v1/status"))["shards"][0]

        def is_probe_passing():
            with contextlib.suppress(OSError):
                return cluster.send_request("GET", path)

        with cluster.create_client("acme") as client:
            client.put("key", "value")
        wait_until(lambda: get_shard()["stored_size_bytes"], "the shard is indexed")
        fault = {"method": "GET", "prefix": "index/", "action": "fail"}
        cluster.send_request("PUT", "/_control/faults", [fault], cluster.bucket_url)
        os.kill(node["pid"], signal.SIGSTOP)
        shutil.rmtree(node["cache_dir"])
        cluster.kill_node(0)
        wait_until(lambda: cluster.get_node_pid(0) != node["pid"], "the node has restarted")
        wait_until(is_probe_passing, "the startup probe passes")
        assert get_shard()["warm_replica_urls"] == []
