//! Encryption and replay protection of the datagram channel.
//!
//! A packet is two zero bits, the low 14 bits of a counter, the ciphertext and an 8-byte tag. The
//! cipher is `AEAD_AES_128_CCM_8` (RFC 6655): unlike GCM, CCM stays sound with a short tag. Each
//! direction has its own key from the link's TLS exporter, and the full counter is the nonce.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use aes::Aes128;
use ccm::consts::{U8, U12};
use ccm::{AeadInOut, Ccm, KeyInit};
use quinn_proto::Connection;

use crate::fingerprint::{Fingerprint, get_fingerprint};

pub(crate) const HEADER_BYTES: usize = 2;
const TAG_BYTES: usize = 8;

/// Bytes that a datagram adds to its payload, besides the IP and UDP headers.
pub const DATAGRAM_OVERHEAD_BYTES: usize = HEADER_BYTES + TAG_BYTES;

/// The number of distinct counters in a header. A link survives half as many consecutive losses.
const COUNTER_RANGE: u64 = 1 << 14;

/// The last fingerprint of each such interval is kept, which covers a round trip at any packet rate.
const FINGERPRINT_INTERVAL: Duration = Duration::from_millis(50);
const MAX_FINGERPRINT_COUNT: usize = 16;

type Cipher = Ccm<Aes128, U8, U12>;

/// Why a packet was not delivered.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum OpenError {
    /// The packet was altered or belongs to another link.
    NotAuthentic,
    /// The packet is a duplicate, or too old to tell.
    Replayed,
}

/// Both directions of one link's datagram channel.
pub(crate) struct DatagramChannel {
    send_cipher: Cipher,
    receive_cipher: Cipher,
    send_counter: u64,
    /// One more than the highest authenticated counter.
    expected_counter: u64,
    /// Bit `i` is set if counter `expected_counter - 1 - i` was received.
    received_bitmap: u128,
    /// Whether a counter was skipped since [`Self::take_gap`].
    has_gap: bool,
    sent_fingerprints: VecDeque<Fingerprint>,
    next_fingerprint_time: Option<Instant>,
}

impl DatagramChannel {
    /// Derives the keys from a completed handshake.
    pub fn from_connection(connection: &Connection) -> Option<Self> {
        let mut keys = [[0; 16]; 2];
        connection
            .crypto_session()
            .export_keying_material(keys.as_flattened_mut(), b"EXPORTER-bifrost-datagram", b"")
            .ok()?;
        if connection.side().is_server() {
            keys.reverse();
        }
        Some(Self::new(keys[0], keys[1]))
    }

    fn new(send_key: [u8; 16], receive_key: [u8; 16]) -> Self {
        Self {
            send_cipher: Cipher::new(&send_key.into()),
            receive_cipher: Cipher::new(&receive_key.into()),
            send_counter: 0,
            expected_counter: 0,
            received_bitmap: 0,
            has_gap: false,
            sent_fingerprints: VecDeque::new(),
            next_fingerprint_time: None,
        }
    }

    /// Replaces the contents of `packet` with the encrypted `payload`.
    pub fn seal(&mut self, now: Instant, payload: &[u8], packet: &mut Vec<u8>) {
        packet.clear();
        packet.extend(((self.send_counter % COUNTER_RANGE) as u16).to_be_bytes());
        packet.extend_from_slice(payload);
        let nonce = build_nonce(self.send_counter).into();
        let tag = self
            .send_cipher
            .encrypt_inout_detached(&nonce, &[], (&mut packet[HEADER_BYTES..]).into())
            .expect("CCM with a 12-byte nonce takes 16 MiB, more than MAX_DATAGRAM_BYTES");
        packet.extend_from_slice(&tag);
        self.send_counter += 1;

        if self.next_fingerprint_time.is_none_or(|time| now >= time) {
            self.next_fingerprint_time = Some(now + FINGERPRINT_INTERVAL);
            self.sent_fingerprints.truncate(MAX_FINGERPRINT_COUNT - 1);
        } else {
            self.sent_fingerprints.pop_front();
        }
        self.sent_fingerprints
            .push_front(get_fingerprint(packet).unwrap_or_default());
    }

    /// Returns the payload of `packet`. State changes only on success.
    pub fn open(&mut self, packet: &[u8]) -> Result<Vec<u8>, OpenError> {
        let (header, rest) = packet.split_first_chunk().ok_or(OpenError::NotAuthentic)?;
        let (ciphertext, tag) = rest
            .split_last_chunk::<TAG_BYTES>()
            .ok_or(OpenError::NotAuthentic)?;
        let counter = self
            .expand_counter(u16::from_be_bytes(*header))
            .ok_or(OpenError::NotAuthentic)?;
        let mut payload = ciphertext.to_vec();
        self.receive_cipher
            .decrypt_inout_detached(
                &build_nonce(counter).into(),
                &[],
                payload.as_mut_slice().into(),
                &(*tag).into(),
            )
            .map_err(|_| OpenError::NotAuthentic)?;

        if counter >= self.expected_counter {
            let distance = (counter + 1 - self.expected_counter) as u32;
            self.received_bitmap = self.received_bitmap.unbounded_shl(distance) | 1;
            self.expected_counter = counter + 1;
            self.has_gap |= distance > 1;
        } else {
            let bit = 1u128.unbounded_shl((self.expected_counter - 1 - counter) as u32);
            if bit == 0 || self.received_bitmap & bit != 0 {
                return Err(OpenError::Replayed);
            }
            self.received_bitmap |= bit;
        }
        Ok(payload)
    }

    /// Returns whether a counter was skipped since the last call.
    pub fn take_gap(&mut self) -> bool {
        std::mem::take(&mut self.has_gap)
    }

    /// Returns whether `fingerprint` is that of a recently sent packet.
    pub fn has_sent(&self, fingerprint: &Fingerprint) -> bool {
        self.sent_fingerprints.contains(fingerprint)
    }

    /// Returns the counter nearest to `expected_counter` whose low bits are `header`.
    fn expand_counter(&self, header: u16) -> Option<u64> {
        let lowest = self.expected_counter.saturating_sub(COUNTER_RANGE / 2);
        let header = u64::from(header);
        (header < COUNTER_RANGE).then(|| lowest + header.wrapping_sub(lowest) % COUNTER_RANGE)
    }
}

fn build_nonce(counter: u64) -> [u8; 12] {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&counter.to_be_bytes());
    nonce
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_pair() -> (DatagramChannel, DatagramChannel) {
        (
            DatagramChannel::new([1; 16], [2; 16]),
            DatagramChannel::new([2; 16], [1; 16]),
        )
    }

    fn seal_packet(channel: &mut DatagramChannel, payload: &[u8]) -> Vec<u8> {
        let mut packet = Vec::new();
        channel.seal(Instant::now(), payload, &mut packet);
        packet
    }

    #[test]
    fn altered_truncated_and_reflected_packets_are_rejected() {
        let (mut sender, mut receiver) = create_pair();
        let packet = seal_packet(&mut sender, b"payload");
        assert_eq!(packet.len(), 7 + DATAGRAM_OVERHEAD_BYTES);
        for bit_index in 0..packet.len() * 8 {
            let mut altered = packet.clone();
            altered[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_eq!(receiver.open(&altered), Err(OpenError::NotAuthentic));
            assert_eq!(
                receiver.open(&packet[..bit_index / 8]),
                Err(OpenError::NotAuthentic)
            );
        }
        assert_eq!(sender.open(&packet), Err(OpenError::NotAuthentic));
        assert_eq!(receiver.open(&packet).unwrap(), b"payload");
    }

    #[test]
    fn reordered_packets_are_delivered_once_within_the_window() {
        let (mut sender, mut receiver) = create_pair();
        let packets: Vec<_> = (0..200u8)
            .map(|index| seal_packet(&mut sender, &[index]))
            .collect();
        for (index, packet) in packets.iter().enumerate().rev() {
            let expected = if index >= 200 - 128 {
                Ok(vec![index as u8])
            } else {
                Err(OpenError::Replayed)
            };
            assert_eq!(receiver.open(packet), expected);
            assert_eq!(receiver.open(packet), Err(OpenError::Replayed));
        }
    }

    #[test]
    fn counter_survives_wraparound_and_long_losses() {
        let (mut sender, mut receiver) = create_pair();
        let first_packet = seal_packet(&mut sender, b"");
        for index in 1..5 * COUNTER_RANGE {
            let packet = seal_packet(&mut sender, &index.to_be_bytes());
            if index % 8000 < 2 {
                assert_eq!(receiver.open(&packet).unwrap(), index.to_be_bytes());
            }
        }
        assert_eq!(receiver.open(&first_packet), Err(OpenError::NotAuthentic));
    }
}
