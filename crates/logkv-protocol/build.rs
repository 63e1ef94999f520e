//! Generates the gRPC code with a protobuf compiler written in Rust.

use std::path::PathBuf;

use prost::Message;

/// Messages that are also serialized field by field, as JSON or between nodes.
const SERDE_MESSAGES: &[&str] = &[
    "Error",
    "Status",
    "NodeStatus",
    "NodeLoss",
    "ShardStatus",
    "CacheStatus",
    "TenantSummary",
    "TenantLimits",
    "Retention",
    "TenantActivity",
    "ListTenantsResponse",
];

const MAX_ONE_BYTE_FIELD_NUMBER: i32 = 15;

fn convert_to_snake_case(name: &str) -> String {
    let mut text = String::new();
    for character in name.chars() {
        if character.is_ascii_uppercase() && !text.is_empty() {
            text.push('_');
        }
        text.push(character.to_ascii_lowercase());
    }
    text
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto");
    let descriptors = protox::compile(["logkv/v1/logkv.proto", "logkv/v1/admin.proto"], ["proto"])?;
    let output_directory = PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(output_directory.join("descriptors.bin"), descriptors.encode_to_vec())?;
    let mut modules = String::new();
    for message in descriptors.file.iter().flat_map(|file| &file.message_type) {
        modules += &format!("pub mod {} {{\n", convert_to_snake_case(message.name()));
        for field in
            message.field.iter().filter(|field| field.number() <= MAX_ONE_BYTE_FIELD_NUMBER)
        {
            modules +=
                &format!("pub const {}: u8 = {};\n", field.name().to_uppercase(), field.number());
        }
        modules += "}\n";
    }
    std::fs::write(output_directory.join("field_numbers.rs"), modules)?;
    let mut builder = tonic_prost_build::configure()
        .bytes(".")
        .boxed(".logkv.v1.Mutation.add")
        .boxed(".logkv.v1.Response.outcome.error")
        .codec_path("crate::codec::BoundedCodec");
    for message in SERDE_MESSAGES {
        builder = builder.type_attribute(
            format!(".logkv.v1.{message}"),
            "#[derive(serde::Serialize, serde::Deserialize)] #[serde(default)]",
        );
    }
    Ok(builder.compile_fds(descriptors)?)
}
