//! Tests that need the bucket stand-in.

mod backpressure;
mod backup;
mod bucket_faults;
mod bucket_settings;
mod copies;
#[cfg(target_os = "linux")]
mod cores;
mod damaged_objects;
mod request_counts;
mod stripes;
mod supervisor;
