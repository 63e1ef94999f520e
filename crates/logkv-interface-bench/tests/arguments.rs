//! The program without a cluster. `tests/python/test_interface_bench.py` runs its cases against
//! one, with the binary that Cargo builds for this test.

use std::process::Command;

#[test]
fn missing_cluster_file_is_named() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_logkv-interface-bench"));
    let output = command.arg("absent/cluster.json").output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot read absent/cluster.json"));
}
