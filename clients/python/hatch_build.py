"""Generates the modules of `logkv.v1` from the repository's protocol definitions in each build."""

from pathlib import Path
from typing import Any

from grpc_tools import protoc
from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class ProtocolBuildHook(BuildHookInterface):
    """Runs the protocol compiler."""

    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        """Writes the modules to `src/logkv/v1`, unless a source distribution includes them."""
        root = Path(self.root)
        if (root / "PKG-INFO").exists():
            return
        proto_directory = root.parents[1] / "crates/logkv-protocol/proto"
        output_directory = root / "src"
        arguments = [f"--python_out={output_directory}", f"--pyi_out={output_directory}"]
        names = ["logkv/v1/logkv.proto", "logkv/v1/admin.proto"]
        if protoc.main(["protoc", f"-I{proto_directory}", *arguments, *names]):
            raise RuntimeError(f"cannot compile {names} in {proto_directory}")
        (output_directory / "logkv/v1/__init__.py").touch()
