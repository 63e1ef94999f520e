//! Generates the gRPC code with a protobuf compiler written in Rust.

use std::path::PathBuf;

use prost::Message;

/// Messages that are also serialized field by field, as JSON or between nodes.
const SERDE_MESSAGES: &[&str] = &[
    "Error",
    "Status",
    "NodeStatus",
    "NodeLoss",
    "NodeDrain",
    "DrainNodeResponse",
    "ShardStatus",
    "CacheStatus",
    "TenantSummary",
    "TenantLimits",
    "TenantUsage",
    "Retention",
    "TenantActivity",
    "ListTenantsResponse",
    "Digest",
    "PublicKey",
    "ListPublicKeysResponse",
];

const MAX_ONE_BYTE_FIELD_NUMBER: i32 = 15;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto");
    let descriptors = protox::compile(["logkv/v1/logkv.proto", "logkv/v1/admin.proto"], ["proto"])?;
    let output_directory = PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(output_directory.join("descriptors.bin"), descriptors.encode_to_vec())?;
    let mut modules = String::new();
    for message in descriptors.file.iter().flat_map(|file| &file.message_type) {
        modules += &format!("pub mod {} {{\n", heck::AsSnakeCase(message.name()));
        for field in
            message.field.iter().filter(|field| field.number() <= MAX_ONE_BYTE_FIELD_NUMBER)
        {
            modules +=
                &format!("pub const {}: u8 = {};\n", field.name().to_uppercase(), field.number());
        }
        modules += "}\n";
    }
    std::fs::write(output_directory.join("field_numbers.rs"), modules)?;
    let services = descriptors.file.iter().flat_map(|file| &file.service);
    let names = services.flat_map(|service| &service.method).map(|method| method.name());
    let names = Vec::from_iter(names.map(|name| (name, heck::AsSnakeCase(name).to_string())));
    std::fs::write(output_directory.join("method_names.rs"), format!("&{names:?}"))?;
    let mut builder = tonic_prost_build::configure()
        .bytes(".")
        .btree_map(".")
        .boxed(".logkv.v1.Mutation.add")
        .boxed(".logkv.v1.ChangeBatch.digest")
        .boxed(".logkv.v1.DigestOptions.previous")
        .boxed(".logkv.v1.Response.outcome.error")
        .type_attribute(".logkv.v1.Response.outcome", "#[derive(derive_more::TryInto)]")
        // Release 0.5 refuses another field in the errors between processes.
        .field_attribute(".logkv.v1.Error.exceeded_limit", "#[serde(skip)]")
        .field_attribute(".logkv.v1.Error.settings_version", "#[serde(skip)]")
        .field_attribute(".logkv.v1.Error.is_disk_busy", "#[serde(skip)]")
        .codec_path("crate::codec::BoundedCodec");
    for message in SERDE_MESSAGES {
        builder = builder.type_attribute(
            format!(".logkv.v1.{message}"),
            "#[derive(serde::Serialize, serde::Deserialize)] #[serde(default)]",
        );
    }
    Ok(builder.compile_fds(descriptors)?)
}
