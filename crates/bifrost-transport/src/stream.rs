//! Length-prefixed frames on a QUIC stream, and the accounting of the memory that they hold.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::{Buf, Bytes};
use quinn_proto::coding::Codec;
use quinn_proto::{SendStream, VarInt, WriteError};

use crate::{CloseReason, MAX_FRAME_BYTES};

/// Frames are copied into chunks of at most this size. quinn searches its chunks linearly for each
/// packet, and frees a chunk only when all of it is acknowledged.
const MAX_CHUNK_BYTES: usize = 64 << 10;

/// The memory that a segment behind a gap takes beside its bytes, here and in quinn's range set.
const SEGMENT_OVERHEAD_BYTES: usize = 128;

/// A shared count of bytes in memory. It is atomic only because `Bytes` must be `Send`.
#[derive(Clone, Default)]
pub(crate) struct ByteCounter(Arc<AtomicUsize>);

impl ByteCounter {
    pub fn get(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }
}

/// A buffer whose length is included in two counters, its stream's and its transport's, until it
/// is dropped. quinn does not report unacknowledged bytes, but it drops a chunk on acknowledgement.
struct CountedBuffer {
    bytes: Vec<u8>,
    counters: [ByteCounter; 2],
}

impl CountedBuffer {
    fn new(total_bytes: &ByteCounter) -> Self {
        Self {
            bytes: Vec::new(),
            counters: [ByteCounter::default(), total_bytes.clone()],
        }
    }

    fn append(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
        for counter in &self.counters {
            counter.0.fetch_add(bytes.len(), Ordering::Relaxed);
        }
    }

    /// Removes the contents and stops counting them.
    fn release(&mut self) -> Vec<u8> {
        for counter in &self.counters {
            counter.0.fetch_sub(self.bytes.len(), Ordering::Relaxed);
        }
        std::mem::take(&mut self.bytes)
    }

    /// Removes the contents, which stay counted until the result and its clones are dropped.
    fn freeze(&mut self) -> Bytes {
        Bytes::from_owner(Self {
            bytes: std::mem::take(&mut self.bytes),
            counters: self.counters.clone(),
        })
    }
}

impl AsRef<[u8]> for CountedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for CountedBuffer {
    fn drop(&mut self) {
        self.release();
    }
}

/// The frames of one stream that QUIC has not yet accepted.
pub(crate) struct FrameWriter {
    full_chunks: VecDeque<Bytes>,
    last_chunk: CountedBuffer,
}

impl FrameWriter {
    pub fn new(total_bytes: &ByteCounter) -> Self {
        Self {
            full_chunks: VecDeque::new(),
            last_chunk: CountedBuffer::new(total_bytes),
        }
    }

    /// Returns the bytes that were pushed and are not yet acknowledged.
    pub fn get_queued_bytes(&self) -> usize {
        self.last_chunk.counters[0].get()
    }

    pub fn has_unwritten_bytes(&self) -> bool {
        !self.full_chunks.is_empty() || !self.last_chunk.bytes.is_empty()
    }

    /// Appends a frame of at most [`MAX_FRAME_BYTES`].
    pub fn push(&mut self, frame: &[u8]) {
        let mut header = Vec::with_capacity(4);
        VarInt::from_u32(frame.len() as u32).encode(&mut header);
        for mut bytes in [&header[..], frame] {
            while !bytes.is_empty() {
                let length = bytes
                    .len()
                    .min(MAX_CHUNK_BYTES - self.last_chunk.bytes.len());
                self.last_chunk.append(&bytes[..length]);
                bytes.advance(length);
                if self.last_chunk.bytes.len() == MAX_CHUNK_BYTES {
                    self.full_chunks.push_back(self.last_chunk.freeze());
                }
            }
        }
    }

    /// Hands up to `max_bytes` to QUIC, as far as flow control allows, and returns their number.
    pub fn write(
        &mut self,
        stream: &mut SendStream<'_>,
        max_bytes: usize,
    ) -> Result<usize, CloseReason> {
        let mut written_bytes = 0;
        while written_bytes < max_bytes && self.has_unwritten_bytes() {
            if self.full_chunks.is_empty() {
                self.full_chunks.push_back(self.last_chunk.freeze());
            }
            let chunk = &mut self.full_chunks[0];
            let length = chunk.len().min(max_bytes - written_bytes);
            match stream.write_chunks(&mut [chunk.slice(..length)]) {
                Ok(written) => {
                    chunk.advance(written.bytes);
                    written_bytes += written.bytes;
                }
                Err(WriteError::Blocked) => break,
                Err(WriteError::Stopped(_) | WriteError::ClosedStream) => {
                    return Err(CloseReason::Violation);
                }
            }
            if chunk.is_empty() {
                self.full_chunks.pop_front();
            }
        }
        Ok(written_bytes)
    }
}

/// Reassembles the frames of one stream. Memory grows with received bytes, not announced lengths.
pub(crate) struct FrameReader {
    /// The length of the current frame, once its header is complete.
    frame_length: Option<usize>,
    /// The received part of the current header or frame.
    buffer: CountedBuffer,
    /// The stream offset after the last byte that arrived in order.
    offset: u64,
    /// The segments behind a gap, by offset. In quinn's own buffer they could not be counted.
    early_segments: BTreeMap<u64, Box<[u8]>>,
    /// The memory of `early_segments`, which `total_bytes` includes.
    early_bytes: usize,
    total_bytes: ByteCounter,
}

impl FrameReader {
    pub fn new(total_bytes: &ByteCounter) -> Self {
        Self {
            frame_length: None,
            buffer: CountedBuffer::new(total_bytes),
            offset: 0,
            early_segments: BTreeMap::new(),
            early_bytes: 0,
            total_bytes: total_bytes.clone(),
        }
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.buffer.bytes.len() + self.early_bytes
    }

    /// Consumes the `bytes` at `offset` of the stream, which overlap no earlier segment, and passes
    /// each completed frame to `deliver`.
    pub fn read_segment(
        &mut self,
        offset: u64,
        bytes: &[u8],
        mut deliver: impl FnMut(Bytes),
    ) -> Result<(), CloseReason> {
        if offset != self.offset {
            self.early_segments.insert(offset, bytes.into());
            self.set_early_bytes(self.early_bytes + bytes.len() + SEGMENT_OVERHEAD_BYTES);
            return Ok(());
        }
        self.read_in_order(bytes, &mut deliver)?;
        while let Some(bytes) = self.early_segments.remove(&self.offset) {
            self.set_early_bytes(self.early_bytes - bytes.len() - SEGMENT_OVERHEAD_BYTES);
            self.read_in_order(&bytes, &mut deliver)?;
        }
        Ok(())
    }

    fn set_early_bytes(&mut self, early_bytes: usize) {
        self.total_bytes.0.fetch_add(early_bytes, Ordering::Relaxed);
        self.total_bytes
            .0
            .fetch_sub(self.early_bytes, Ordering::Relaxed);
        self.early_bytes = early_bytes;
    }

    fn read_in_order(
        &mut self,
        mut bytes: &[u8],
        mut deliver: impl FnMut(Bytes),
    ) -> Result<(), CloseReason> {
        self.offset += bytes.len() as u64;
        loop {
            match self.frame_length {
                None if bytes.is_empty() => return Ok(()),
                None => {
                    self.buffer.append(&[bytes.get_u8()]);
                    if let Ok(length) = VarInt::decode(&mut self.buffer.as_ref()) {
                        if length.into_inner() > MAX_FRAME_BYTES as u64 {
                            return Err(CloseReason::Violation);
                        }
                        self.frame_length = Some(length.into_inner() as usize);
                        self.buffer.release();
                    }
                }
                Some(frame_length) => {
                    let length = bytes.len().min(frame_length - self.buffer.bytes.len());
                    self.buffer.append(&bytes[..length]);
                    bytes.advance(length);
                    if self.buffer.bytes.len() < frame_length {
                        return Ok(());
                    }
                    self.frame_length = None;
                    deliver(self.buffer.release().into());
                }
            }
        }
    }
}

impl Drop for FrameReader {
    fn drop(&mut self) {
        self.set_early_bytes(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_survive_any_segmentation_and_order_and_release_their_memory() {
        let total_bytes = ByteCounter::default();
        let frames: Vec<_> = [0, 1, 63, 64, 0, 16_384, 200_000, 0]
            .map(|length| Bytes::from(vec![length as u8; length]))
            .into();
        let mut writer = FrameWriter::new(&total_bytes);
        frames.iter().for_each(|frame| writer.push(frame));
        let mut stream = writer.full_chunks.make_contiguous().concat();
        stream.extend(writer.last_chunk.as_ref());
        assert_eq!(
            (writer.get_queued_bytes(), total_bytes.get()),
            (stream.len(), stream.len())
        );
        drop(writer);
        for segment_size in [1, 2, 3, 1300, stream.len()] {
            let mut reader = FrameReader::new(&total_bytes);
            let mut received = Vec::new();
            let mut segments: Vec<_> = (0..)
                .step_by(segment_size)
                .zip(stream.chunks(segment_size))
                .collect();
            segments.chunks_mut(5).for_each(<[_]>::reverse);
            for (offset, segment) in segments {
                reader
                    .read_segment(offset, segment, |frame| received.push(frame))
                    .unwrap();
            }
            assert_eq!(received, frames);
            assert_eq!(total_bytes.get(), 0);
        }
    }

    #[test]
    fn oversized_frame_is_rejected_at_its_header() {
        let mut header = Vec::new();
        VarInt::from_u32(MAX_FRAME_BYTES as u32 + 1).encode(&mut header);
        let result = FrameReader::new(&ByteCounter::default())
            .read_segment(0, &header, |_| panic!("unexpected frame"));
        assert_eq!(result, Err(CloseReason::Violation));
    }
}
