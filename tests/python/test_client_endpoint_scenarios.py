"""How the Rust, Python and TypeScript clients must all find a working endpoint, on scripted nodes.

A client probes a silent node once in each tick of 0.1 s, so the count of probes measures its wait
also on a loaded machine.
"""

import asyncio
import contextlib
import datetime
import functools
import ipaddress
import ssl

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from client_drivers import DRIVER_CLASSES, Item, Settings
from logkv.v1 import admin_pb2 as admin
from logkv.v1 import logkv_pb2 as v1
from scripted_proxy import run_server, serve_pipeline

MAX_PROBE_COUNT = 25
TXID = 7

pytestmark = pytest.mark.parametrize("driver_class", DRIVER_CLASSES)


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def create_driver(driver_class, stack):
    def create_driver(urls, **options):
        return stack.enter_context(
            driver_class(Settings(urls, "token", "acme", is_direct=True, **options))
        )

    return create_driver


async def serve_until_request(call):
    """Answers probes, and returns at the first request."""
    while not v1.RequestBatch.FromString(await call.messages.get()).requests:
        call.send_message(v1.ResponseBatch(time_us=1))


async def record_probes(call, probes):
    while True:
        probes.append(await call.messages.get())


@pytest.mark.parametrize("lacks_sequencer", [False, True])
def test_write_finds_the_only_working_endpoint(create_driver, stack, lacks_sequencer):
    """The others refuse each request, as a copy's nodes do, or hold it without a sequencer."""
    refusal = {"error": {"code": v1.ERROR_CODE_UNAVAILABLE, "message": "injected refusal"}}
    serve_faulty_node = functools.partial(
        serve_pipeline, lacks_sequencer=lacks_sequencer, create_outcome=lambda batch: refusal
    )
    handlers = [serve_faulty_node, serve_faulty_node, serve_pipeline]
    urls = [stack.enter_context(run_server(Pipeline=handler)) for handler in handlers]
    for index in range(len(urls)):
        assert create_driver(urls[index:] + urls[:index]).put_value("key", "") == TXID


def test_write_leaves_each_of_several_silent_nodes_in_time(create_driver, stack):
    probes_by_node = {}

    async def serve_node(node_index, call):
        """The first 4 nodes that receive a request are silent from then on."""
        if node_index in probes_by_node:
            return
        if len(probes_by_node) == 4:
            await serve_pipeline(call)
        await serve_until_request(call)
        await record_probes(call, probes_by_node.setdefault(node_index, []))

    servers = [run_server(Pipeline=functools.partial(serve_node, index)) for index in range(5)]
    assert create_driver(list(map(stack.enter_context, servers))).put_value("key", "") == TXID
    assert max(map(len, probes_by_node.values())) <= MAX_PROBE_COUNT


def test_write_passes_many_silent_connections_to_a_proxy(create_driver, stack):
    """With a wait that doubles for each connection, these would exceed the timeout."""

    async def serve_node(call):
        if call.index >= 8:
            await serve_pipeline(call)

    url = stack.enter_context(run_server(Pipeline=serve_node))
    assert create_driver([url]).put_value("key", "") == TXID


def test_write_waits_for_a_connection_that_opens_slowly(create_driver, stack):
    async def serve_node(call):
        await asyncio.sleep(2.5)
        await serve_pipeline(call)

    url = stack.enter_context(run_server(Pipeline=serve_node))
    assert create_driver([url]).put_value("key", "") == TXID


def test_write_uses_an_opened_connection_before_untried_nodes(create_driver, stack):
    """Each connection opens after its round of 1 s, and 20 rounds would exceed the timeout."""

    async def serve_node(call):
        await asyncio.sleep(1.5)
        await serve_pipeline(call)

    urls = [stack.enter_context(run_server(Pipeline=serve_node)) for _ in range(20)]
    assert create_driver(urls, timeout_s=15).put_value("key", "") == TXID


def test_outage_of_a_watch_does_not_delay_a_later_failover(create_driver, stack):
    probes = []
    transaction = {"txid": 2, "request_id": bytes(16), "changes": [{"key": "key", "value": b""}]}
    batches = [{"resume_txid": 1}, {"resume_txid": 2, "transactions": [transaction]}]

    async def serve_node(call):
        """The first pipeline that receives a request is silent from then on."""
        if probes:
            await serve_pipeline(call)
        await serve_until_request(call)
        probes.append(b"")
        await record_probes(call, probes)

    async def serve_watch(call):
        for batch in batches if call.index >= 2 else batches[:1]:
            call.send_message(v1.ChangeBatch(**batch))

    async def serve_multiplexer(call):
        commands = v1.WatchCommandBatch.FromString(await call.messages.get()).commands
        for batch in batches if call.index >= 2 else batches[:1]:
            update = {"watch_id": commands[0].watch_id, "batch": batch}
            call.send_message(v1.WatchUpdateBatch(updates=[update]))
        while call.index >= 2:
            call.send_message(v1.WatchUpdateBatch())
            await asyncio.sleep(0.1)

    server = run_server(Pipeline=serve_node, Watch=serve_watch, MultiplexWatches=serve_multiplexer)
    driver = create_driver([stack.enter_context(server)])
    watch = driver.open_stream("watch", after=1)
    assert next(watch) == Item(2, "key")
    assert driver.put_value("key", "") == TXID
    assert len(probes) <= MAX_PROBE_COUNT


def test_all_attempts_to_create_a_token_have_one_request_id(create_driver, stack):
    request_ids = []

    def send_response(call, message):
        call.send_message(message)
        call.connection.send_headers(call.stream_id, [("grpc-status", "0")], end_stream=True)
        call.writer.write(call.connection.data_to_send())

    async def serve_topology(call):
        send_response(call, v1.Topology())

    async def serve_creation(call):
        request = admin.CreateTokenRequest.FromString(await call.messages.get())
        request_ids.append(request.request_id)
        if call.index == 0:
            call.writer.close()
            return
        send_response(call, admin.CreateTokenResponse(token="token"))

    server = run_server(CreateToken=serve_creation, GetTopology=serve_topology)
    driver = create_driver([stack.enter_context(server)])
    assert driver.create_token() == "token"
    assert len(request_ids) >= 2
    assert [len(request_id) for request_id in set(request_ids)] == [16]


def write_certificate_chain(directory):
    """Writes the certificate and the key of a root, of an issuing authority and of 127.0.0.1."""
    now, day = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=1)
    authority = x509.BasicConstraints(ca=True, path_length=None)
    host = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))])
    issuer = None
    for name, extension in (("root", authority), ("issuing", authority), ("host", host)):
        subject = x509.Name.from_rfc4514_string(f"CN={name}")
        key = ec.generate_private_key(ec.SECP256R1())
        (issuer_name, issuer_key), issuer = issuer or (subject, key), (subject, key)
        serial_number = x509.random_serial_number()
        builder = x509.CertificateBuilder(
            issuer_name, subject, key.public_key(), serial_number, now - day, now + day
        )
        certificate = builder.add_extension(extension, True).sign(issuer_key, hashes.SHA256())
        pem = serialization.Encoding.PEM
        (directory / f"{name}.crt").write_bytes(certificate.public_bytes(pem))
        (directory / f"{name}.key").write_bytes(
            key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
        )


def test_issuing_authority_is_trusted_without_its_root(create_driver, stack, tmp_path):
    write_certificate_chain(tmp_path)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.set_alpn_protocols(["h2"])
    context.load_cert_chain(tmp_path / "host.crt", tmp_path / "host.key")
    url = stack.enter_context(run_server(context))
    driver = create_driver([url], ca_certificate=str(tmp_path / "issuing.crt"))
    assert driver.put_value("key", "") == TXID
