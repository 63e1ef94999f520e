//! The `logkv` binary.

fn main() {}
