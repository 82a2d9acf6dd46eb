//! Proof that a report of a failure comes from someone who saw the packet.
//!
//! Resets and ICMP errors are not encrypted. Each must quote 8 unpredictable bytes of a recent
//! packet, so that a sender who is not on the path cannot end a link.

use crate::datagram;
use crate::socket::PacketClass;

/// A QUIC long header has its flags, version and a length before the destination connection id.
const CONNECTION_ID_OFFSET: usize = 6;

/// The start of a datagram's ciphertext, or of the random connection id that a dialer chose.
pub(crate) type Fingerprint = [u8; 8];

/// Returns `None` if `packet` is too short, or of a class that has no fingerprint.
pub(crate) fn get_fingerprint(packet: &[u8]) -> Option<Fingerprint> {
    let offset = match PacketClass::from_packet(packet) {
        PacketClass::Datagram => datagram::HEADER_BYTES,
        PacketClass::QuicLongHeader => CONNECTION_ID_OFFSET,
        _ => return None,
    };
    packet.get(offset..)?.first_chunk().copied()
}
