//! Seeded fuzzing of the parsers of text and of the log's stored metadata, without a node.

use std::path::{Path, PathBuf};

use logkv_log::format::{EpochClaim, SegmentHeader, StoreDescriptor};
use logkv_log::state::{Checkpoint, TimeChunk};
use logkv_protocol::{RequestId, Tenant, Timestamp, parse_duration};
use logkv_server::AllowedOrigin;
use logkv_storage::envelope::{PREAMBLE_BYTES, Preamble, Stored};
use rand::prelude::*;

/// Random bytes almost never form a boundary value, so texts are built from these, separated by `|`.
const TEXT_PARTS: &str = "18446744073709551615s|18446744073709551615|584542046090y|1000ms|\
    999999999ns|0|1|.|.5|s|ms|µs|h|d|y| |-|+|:|T|Z|9999-12-31|0000-01-01|T23:59:60|+25:59|[UTC]|\
    https://|/|*|é|\0|01a1b2c3-0000-7000-8000-000000000000";

#[test]
fn text_of_boundary_values_is_parsed_or_refused() {
    let (parts, mut random) = (Vec::from_iter(TEXT_PARTS.split('|')), StdRng::seed_from_u64(1));
    for _ in 0..100_000 {
        let part_count = random.random_range(1..5);
        let text: String = (0..part_count).map(|_| *parts.choose(&mut random).unwrap()).collect();
        let _results =
            (text.parse::<RequestId>(), text.parse::<AllowedOrigin>(), Tenant::parse(&text));
        let now = Timestamp(u64::MAX);
        let age = Timestamp::parse(&format!("-{text}"), now).map(|time| now - time);
        let duration = parse_duration(text.trim_end());
        assert_eq!(age.ok().map(|age| age.as_micros()), duration.ok().map(|each| each.as_micros()));
        if let Err(error) = Timestamp::parse(&text, now) {
            assert!(error.message.contains("is neither"), "{text:?}: {error}");
        }
    }
}

fn list_files(path: PathBuf) -> Vec<PathBuf> {
    match path.read_dir() {
        Ok(entries) => entries.flat_map(|entry| list_files(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

/// Decodes damaged bodies of the `objects` of type `T`, as if their checksums matched.
fn decode_damaged_bodies<T: Stored>(objects: &[Vec<u8>]) {
    let mut refusal_count = 0;
    for object in objects {
        let Ok(preamble) = Preamble::parse::<T>("object", object) else { continue };
        let mut random = StdRng::seed_from_u64(preamble.checksum);
        for _ in 0..1000 {
            let mut body = object[PREAMBLE_BYTES..preamble.size_bytes].to_vec();
            let index = random.random_range(0..body.len());
            body.splice(index..=index, vec![random.random(); random.random_range(0..10)]);
            refusal_count += usize::from(T::decode_body(preamble.format_version, &body).is_err());
        }
    }
    assert!(refusal_count > 0, "no object has magic {}", T::MAGIC.escape_ascii());
}

#[test]
fn damaged_log_metadata_is_decoded_or_refused() {
    let paths = list_files(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/fixtures"));
    let objects = Vec::from_iter(paths.iter().map(|path| std::fs::read(path).unwrap()));
    decode_damaged_bodies::<StoreDescriptor>(&objects);
    decode_damaged_bodies::<EpochClaim>(&objects);
    decode_damaged_bodies::<SegmentHeader>(&objects);
    decode_damaged_bodies::<Checkpoint>(&objects);
    decode_damaged_bodies::<TimeChunk>(&objects);
}
