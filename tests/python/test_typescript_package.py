"""The TypeScript client's package, manual and example, outside the checkout."""

import contextlib
import json
import re
import shutil
import socket
import subprocess
import tomllib

import logkv
from client_drivers import TYPESCRIPT_DIRECTORY, require_node
from cluster import REPOSITORY, TIMEOUT_S, run_process

MODULES_DIRECTORY = TYPESCRIPT_DIRECTORY / "node_modules"
PROTO_PATH = "crates/logkv-protocol/proto"


def run_command(directory, *command, **options):
    options |= {"cwd": directory, "text": True, "timeout": 5 * TIMEOUT_S}
    result = subprocess.run(command, capture_output=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def install_package(project, checkout):
    """Packs a copy of the sources, since a build would disturb concurrent tests."""
    source = checkout / "clients/typescript"
    ignore = shutil.ignore_patterns("node_modules", "build", "dist", "generated")
    shutil.copytree(TYPESCRIPT_DIRECTORY, source, ignore=ignore)
    shutil.copytree(REPOSITORY / PROTO_PATH, checkout / PROTO_PATH)
    (source / "node_modules").symlink_to(MODULES_DIRECTORY)
    run_command(source, "npm", "pack", "--pack-destination", project)
    # Local copies of the dependencies keep the test offline.
    names = json.loads((source / "package.json").read_text())["dependencies"]
    for index, name in enumerate(names):
        directory = MODULES_DIRECTORY / name
        run_command(directory.parent, "tar", "-czf", project / f"{index}.tgz", directory.name)
    (project / "package.json").write_text('{"type": "module"}')
    options = ["--offline", "--no-audit", f"--cache={checkout}/cache"]
    run_command(project, "npm", "install", *options, *project.glob("*.tgz"))


def test_package_has_the_methods_and_errors_of_the_python_client():
    require_node()
    methods = [name for name in dir(logkv.AsyncClient) if not name.startswith("_")]
    names = [re.sub("_(.)", lambda match: match[1].upper(), name) for name in methods]
    names += [name for name in logkv.__all__ if name.endswith("Error")]
    source = f"""const logkv = require("logkv");
        {names}.filter((name) => !(name in logkv || name in logkv.Client.prototype))"""
    assert run_command(TYPESCRIPT_DIRECTORY, "node", "--print", source) == "[]\n"


def test_packed_client_runs_the_manual_and_the_example(cluster, client, tmp_path):
    require_node()
    project, environment = tmp_path / "project", cluster.get_environment(client.tenant)
    project.mkdir()
    install_package(project, tmp_path / "checkout")
    package = project / "node_modules/logkv"
    assert (package / "LICENSE").read_text() == (REPOSITORY / "LICENSE").read_text()
    workspace = tomllib.loads((REPOSITORY / "Cargo.toml").read_text())["workspace"]
    version = json.loads((package / "package.json").read_text())["version"]
    assert version == workspace["package"]["version"]

    blocks = (REPOSITORY / "docs/typescript.md").read_text().split("```ts\n")[1:]
    assert blocks
    for index, block in enumerate(blocks):
        (project / f"manual-{index}.ts").write_text(block.split("```")[0])
    shutil.copy(TYPESCRIPT_DIRECTORY / "examples/live-cache.ts", project)
    options = ["--strict", "--module", "nodenext", "--target", "es2022", "--types", "node"]
    options += ["--typeRoots", MODULES_DIRECTORY / "@types"]
    run_command(project, MODULES_DIRECTORY / ".bin/tsc", *options, *project.glob("*.ts"))
    for index in range(len(blocks)):
        run_command(project, "node", f"manual-{index}.js", env=environment)

    # The process lasts until the response, and then ends although the client is not closed.
    source = 'new (require("logkv").Client)().add("count", 5).then(console.log)'
    assert run_command(project, "node", "--eval", source, env=environment) == "5n\n"

    options = {"cwd": project, "env": environment, "stdout": subprocess.PIPE, "text": True}
    with run_process(["node", "live-cache.js", "cached/"], **options) as process:
        assert process.stdout.readline().startswith("0 keys")
        txid = client.put("cached/1", "").txid
        assert process.stdout.readline() == f"1 keys at txid {txid}\n"


def test_process_ends_although_its_endpoints_answer_no_syn():
    """An attempt to connect keeps Node.js running, and the client probes each failed endpoint."""
    require_node()
    with contextlib.ExitStack() as stack:
        urls = []
        for _ in range(6):
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=0))
            # Linux drops each further SYN, because this connection fills the backlog.
            stack.enter_context(socket.create_connection(listener.getsockname()))
            urls.append(f"http://127.0.0.1:{listener.getsockname()[1]}")
        options = {"endpoint": urls, "token": "token", "tenant": "acme", "timeoutMs": 7000}
        source = f"""new (require("logkv").Client)({json.dumps(options)})
            .get("key").catch((error) => console.log(error.code))"""
        assert run_command(TYPESCRIPT_DIRECTORY, "node", "--eval", source) == "unavailable\n"
