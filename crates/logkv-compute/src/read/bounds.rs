//! The boundaries and the direction of a scan, in the index's terms.

use logkv_index::{Direction, PREFIX_END};
use logkv_protocol::v1::ScanRequest;

pub(super) fn get_direction(request: &ScanRequest) -> Direction {
    if request.reverse { Direction::Reverse } else { Direction::Forward }
}

/// Returns the boundary at which the first page starts.
pub(super) fn get_start(request: &ScanRequest) -> Vec<u8> {
    match get_direction(request) {
        Direction::Forward => get_lower_boundary(request).unwrap_or_default(),
        Direction::Reverse => get_upper_boundary(request).unwrap_or_else(|| vec![PREFIX_END]),
    }
}

/// Returns the boundary at which the last page ends, or `None` for the end of the prefix.
pub(super) fn get_end(request: &ScanRequest) -> Option<Vec<u8>> {
    match get_direction(request) {
        Direction::Forward => get_upper_boundary(request),
        Direction::Reverse => get_lower_boundary(request),
    }
}

fn get_upper_boundary(ScanRequest { end_before, .. }: &ScanRequest) -> Option<Vec<u8>> {
    (!end_before.is_empty()).then(|| end_before.as_bytes().to_vec())
}

fn get_lower_boundary(request: &ScanRequest) -> Option<Vec<u8>> {
    let ScanRequest { prefix, start_after, delimiter, .. } = request;
    if start_after.is_empty() {
        return None;
    }
    // A key under a collapsed prefix would return that prefix, which is not after `start_after`.
    let suffix = start_after.strip_prefix(prefix).filter(|_| !delimiter.is_empty());
    Some(match suffix.and_then(|suffix| suffix.find(delimiter)) {
        Some(index) => {
            [&start_after.as_bytes()[..prefix.len() + index + delimiter.len()], &[PREFIX_END]]
                .concat()
        }
        None => [start_after.as_bytes(), &[0]].concat(),
    })
}
