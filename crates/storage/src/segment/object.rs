//! A segment as an object of the cold tier. It has one more section, with what a manifest would say
//! of it. Its doubles are never stored as decimals, so that all of a table's objects have one schema.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, Result, codec, release};
use tidemark_catalog::Relation;

use super::write::{Doubles, Draft};
use super::{Info, Section, Segment, Source};
use crate::cold::ObjectFile;
use crate::file::OwnedFile;

/// An object of up to this size is fetched in one request.
const SMALL_BYTES: u64 = 512 << 10;

/// Where all that follows an object's row group lies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Trailer {
    offset: u64,
    description: Section,
    footer: Section,
}

impl Trailer {
    pub fn object_bytes(&self) -> u64 {
        self.footer.offset + self.footer.bytes
    }
}

pub fn encode_object(table: &Relation, source: &dyn Source) -> Result<(Info, Trailer, Bytes)> {
    let doubles = if release::in_force() < 6 { Doubles::Plain } else { Doubles::Squeezed };
    let mut draft = Draft::new(table, source, doubles)?;
    let description = draft.append(&codec::encode(&draft.info))?;
    let (info, contents) = draft.finish()?;
    let trailer = Trailer { offset: info.checksums.offset, description, footer: info.footer };
    Ok((info, trailer, contents))
}

/// The error is not `XX001`, which would have a sound replica rebuilt.
pub(super) fn damaged(url: impl std::fmt::Display, object: &dyn ObjectFile, offset: u64) -> Error {
    object.discard();
    Code::LOST_OBJECT.error(format!(
        "the cold object {url} is damaged: the bytes at offset {offset} do not match their checksum"
    ))
}

impl Segment {
    /// Fetches an object's trailer. Blocks.
    pub fn of_object(
        url: &str,
        object: Arc<dyn ObjectFile>,
        trailer: Trailer,
    ) -> Result<Arc<Self>> {
        let (Section { offset, bytes, checksum }, end) =
            (trailer.description, trailer.object_bytes());
        let start = if end <= SMALL_BYTES { 0 } else { trailer.offset };
        object.fetch(std::slice::from_ref(&(start..end)))?;
        let description = object.read(offset..offset + bytes)?;
        if crc32fast::hash(&description) != checksum {
            return Err(damaged(url, &*object, offset));
        }
        let sealed: Bytes = codec::from_slice(&description)?;
        let info = Info { footer: trailer.footer, ..codec::decode(&sealed)? };
        let file = OwnedFile::listed(Path::new(""), url);
        Ok(Arc::new(Self { object: Some(object), ..Self::new(info, file) }))
    }
}
