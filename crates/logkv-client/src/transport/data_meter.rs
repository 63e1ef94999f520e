//! Detects the bytes of HTTP/2 `DATA` frames as they arrive.
//!
//! On a slow link, one frame or message takes seconds. Other frames prove nothing, because a proxy sends
//! its own, such as window updates, while the node behind it is silent.

const FRAME_HEADER_BYTES: usize = 9;
const DATA_FRAME_TYPE: u8 = 0;

#[derive(Default)]
pub(super) struct DataMeter {
    header: [u8; FRAME_HEADER_BYTES],
    header_bytes: usize,
    missing_payload_bytes: usize,
}

impl DataMeter {
    /// Takes the next `bytes` from the server, and returns whether any is in a `DATA` frame's payload.
    pub fn inspect_bytes(&mut self, mut bytes: &[u8]) -> bool {
        let mut has_data = false;
        while let Some((&byte, rest)) = bytes.split_first() {
            if self.missing_payload_bytes > 0 {
                let size_bytes = self.missing_payload_bytes.min(bytes.len());
                self.missing_payload_bytes -= size_bytes;
                has_data |= self.header[3] == DATA_FRAME_TYPE;
                bytes = &bytes[size_bytes..];
                continue;
            }
            self.header[self.header_bytes] = byte;
            self.header_bytes = (self.header_bytes + 1) % FRAME_HEADER_BYTES;
            if self.header_bytes == 0 {
                let [high, middle, low, ..] = self.header;
                self.missing_payload_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
            }
            bytes = rest;
        }
        has_data
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_payload_of_a_data_frame_counts() {
        let (settings, data) = ([0, 0, 0, 4, 1, 0, 0, 0, 0], [0, 0, 2, 0, 0, 0, 0, 0, 1, 7, 7]);
        let window_update = [0, 0, 4, 8, 0, 0, 0, 0, 0, 0, 0, 0, 1];
        let bytes = [&settings[..], &data, &window_update].concat();
        for chunk_bytes in 1..=bytes.len() {
            let mut meter = DataMeter::default();
            for (index, chunk) in bytes.chunks(chunk_bytes).enumerate() {
                let expected = [18, 19].iter().any(|offset| offset / chunk_bytes == index);
                assert_eq!(meter.inspect_bytes(chunk), expected);
            }
        }
    }
}
