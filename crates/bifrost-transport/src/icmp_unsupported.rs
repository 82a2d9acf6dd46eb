//! Stands in for `icmp.rs` on systems that pass no ICMP errors to an unconnected socket.

use std::io;
use std::net::SocketAddr;

use mio::net::UdpSocket;

use crate::fingerprint::Fingerprint;

pub(crate) fn allow_fragmentation(_: &UdpSocket) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

pub(crate) fn read_error(_: &UdpSocket) -> io::Result<Option<(SocketAddr, Fingerprint)>> {
    Err(io::ErrorKind::Unsupported.into())
}
