//! The unit on a connection. All numbers are little-endian.
//!
//! ```text
//! version (1) | kind (1) | service (2) | length (4) | call (8) | payload CRC (4) | header CRC (4) | payload
//! ```
//! The header has a checksum of its own, so that a damaged length is never acted on.

use std::io::IoSlice;

use bytes::{Buf, BufMut, Bytes};
use tidemark_base::codec::FORMAT_VERSION;
use tidemark_base::release::{self, OLDEST_HEARD};
use tidemark_base::{Code, Error, Result};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::Service;

pub const HEADER_BYTES: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Handshake,
    Message,
    Call,
    Reply,
    /// A reply that holds an error.
    Failure,
    Ping,
    Pong,
}

const KINDS: [Kind; 7] = [
    Kind::Handshake,
    Kind::Message,
    Kind::Call,
    Kind::Reply,
    Kind::Failure,
    Kind::Ping,
    Kind::Pong,
];

#[derive(Debug, PartialEq)]
pub struct Frame {
    pub kind: Kind,
    pub service: Service,
    pub call: u64,
    /// The parts, end to end. A frame that was read has one.
    pub payload: Vec<Bytes>,
}

pub struct Header {
    pub kind: Kind,
    service: Service,
    pub payload_bytes: usize,
    call: u64,
    checksum: u32,
}

impl Frame {
    /// A frame that belongs to no service or call.
    pub fn bare(kind: Kind, payload: Vec<Bytes>) -> Self {
        Self { kind, service: Service(0), call: 0, payload }
    }

    pub fn payload_bytes(&self) -> usize {
        self.payload.iter().map(Bytes::len).sum()
    }

    pub fn into_payload(mut self) -> Bytes {
        if self.payload.len() == 1 { self.payload.remove(0) } else { self.payload.concat().into() }
    }

    fn header(&self) -> [u8; HEADER_BYTES] {
        let mut checksum = crc32fast::Hasher::new();
        self.payload.iter().for_each(|part| checksum.update(part));
        let mut header = [0; HEADER_BYTES];
        let (fields, own_checksum) = header.split_at_mut(HEADER_BYTES - 4);
        let mut out = &mut *fields;
        out.put_u8(release::in_force());
        out.put_u8(self.kind as u8);
        out.put_u16_le(self.service.0);
        out.put_u32_le(self.payload_bytes() as u32);
        out.put_u64_le(self.call);
        out.put_u32_le(checksum.finalize());
        own_checksum.copy_from_slice(&crc32fast::hash(fields).to_le_bytes());
        header
    }
}

impl Header {
    pub fn parse(header: &[u8; HEADER_BYTES]) -> Result<Self> {
        let (mut fields, mut own_checksum) = header.split_at(HEADER_BYTES - 4);
        if crc32fast::hash(fields) != own_checksum.get_u32_le() {
            return Err(violation("a frame's header does not match its checksum"));
        }
        let version = fields.get_u8();
        if !(OLDEST_HEARD..=FORMAT_VERSION).contains(&version) {
            return Err(Code::NOT_SUPPORTED.error(format!(
                "the peer speaks protocol version {version}, and this release speaks version {FORMAT_VERSION}"
            )));
        }
        let kind = KINDS.get(usize::from(fields.get_u8()));
        Ok(Self {
            kind: *kind.ok_or_else(|| violation("a frame is of an unknown kind"))?,
            service: Service(fields.get_u16_le()),
            payload_bytes: fields.get_u32_le() as usize,
            call: fields.get_u64_le(),
            checksum: fields.get_u32_le(),
        })
    }
}

/// Reads one frame into an allocation of its own, and calls `on_bytes` whenever any arrive.
pub async fn read(
    reader: &mut (impl AsyncRead + Unpin),
    max_payload_bytes: usize,
    mut on_bytes: impl FnMut(),
) -> Result<Frame> {
    let mut header = [0; HEADER_BYTES];
    reader.read_exact(&mut header).await.map_err(broken)?;
    on_bytes();
    let Header { kind, service, payload_bytes, call, checksum } = Header::parse(&header)?;
    if payload_bytes > max_payload_bytes {
        return Err(violation("a frame is too large"));
    }
    let mut payload = Vec::with_capacity(payload_bytes).limit(payload_bytes);
    while payload.has_remaining_mut() {
        if reader.read_buf(&mut payload).await.map_err(broken)? == 0 {
            return Err(broken(std::io::ErrorKind::UnexpectedEof.into()));
        }
        on_bytes();
    }
    let payload = Bytes::from(payload.into_inner());
    if crc32fast::hash(&payload) != checksum {
        return Err(violation("a frame does not match its checksum"));
    }
    Ok(Frame { kind, service, call, payload: vec![payload] })
}

/// Writes frames with as few system calls as the socket allows, and without copying them.
pub async fn write(writer: &mut (impl AsyncWrite + Unpin), frames: &[&Frame]) -> Result<()> {
    let headers: Vec<_> = frames.iter().map(|frame| frame.header()).collect();
    let mut slices = Vec::with_capacity(frames.len() * 2);
    for (frame, header) in frames.iter().zip(&headers) {
        slices.push(IoSlice::new(header));
        let parts = frame.payload.iter().filter(|part| !part.is_empty());
        slices.extend(parts.map(|part| IoSlice::new(part)));
    }
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        match writer.write_vectored(rest).await.map_err(broken)? {
            0 => return Err(broken(std::io::ErrorKind::WriteZero.into())),
            written => IoSlice::advance_slices(&mut rest, written),
        }
    }
    writer.flush().await.map_err(broken)
}

pub fn violation(what: &str) -> Error {
    Code::PROTOCOL_VIOLATION.error(what)
}

pub fn broken(error: std::io::Error) -> Error {
    Code::CONNECTION_FAILURE.error(match error.kind() {
        std::io::ErrorKind::UnexpectedEof => "the peer closed the connection".to_owned(),
        _ => error.to_string(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn encoded(parts: &[&'static [u8]]) -> Vec<u8> {
        let payload = parts.iter().map(|part| Bytes::from_static(part)).collect();
        let mut out = Vec::new();
        let frame = Frame { kind: Kind::Call, service: Service(7), call: 9, payload };
        write(&mut out, &[&frame]).await.unwrap();
        out
    }

    fn reseal(bytes: &mut [u8]) {
        let checksum = crc32fast::hash(&bytes[..HEADER_BYTES - 4]);
        bytes[HEADER_BYTES - 4..HEADER_BYTES].copy_from_slice(&checksum.to_le_bytes());
    }

    #[tokio::test]
    async fn any_flipped_bit_or_cut_is_found() {
        let good = encoded(&[b"high ", b"", b"water"]).await;
        let frame = read(&mut &good[..], 10, || ()).await.unwrap();
        assert_eq!((frame.kind, frame.service, frame.call), (Kind::Call, Service(7), 9));
        assert_eq!(frame.into_payload(), "high water");
        assert!(read(&mut &good[..], 9, || ()).await.unwrap_err().message.contains("too large"));
        for bit in 0..good.len() * 8 {
            let mut bad = good.clone();
            bad[bit / 8] ^= 1 << (bit % 8);
            assert!(read(&mut &bad[..], 10, || ()).await.is_err());
            assert!(read(&mut &good[..bit / 8], 10, || ()).await.is_err());
        }
    }

    #[tokio::test]
    async fn another_version_is_named() {
        let mut bytes = encoded(&[]).await;
        bytes[0] = 1;
        reseal(&mut bytes);
        let error = read(&mut &bytes[..], 10, || ()).await.unwrap_err();
        assert!(error.message.contains("protocol version 1"));
    }

    /// The header's checksum is repaired, so that the mutations reach the fields behind it.
    #[tokio::test]
    async fn mutated_frames_never_yield_another_payload() {
        let good = encoded(&[b"high water"]).await;
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..50_000 {
            let mut bad = good.clone();
            for _ in 0..random.usize(1..4) {
                bad[random.usize(..good.len())] = random.u8(..);
            }
            reseal(&mut bad);
            if let Ok(frame) = read(&mut &bad[..], 1 << 10, || ()).await {
                assert_eq!(frame.into_payload(), "high water");
            }
        }
    }
}
