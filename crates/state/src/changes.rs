//! What one attempt changes in one partition, and its form in the log.
//!
//! The changes are laid out in *parts* of `outline | run | run | ...`, and each is cut into chunks. An
//! entry is `header | chunk`, sealed. An outline ends with a list of the transient runs, if there are any.
//! Chunks end between runs where they can, so that a run can be read from the log's file as it lies.
//!
//! Parts may be logged while the rest is still being computed. A later part's run takes the place of
//! an earlier one's, and a run of no bytes withdraws it.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use tidemark_base::machine::Logged;
use tidemark_base::{ArrangementId, Attempt, Result, codec};

use crate::run::{Run, malformed};

/// Keeps an entry well under the log's limit, and lets replication start early.
const CHUNK_BYTES: usize = if cfg!(test) { 700 } else { 2 << 20 };
/// A run of up to this size is never cut.
const MAX_WHOLE_RUN_BYTES: usize = 3 * CHUNK_BYTES;

/// What one attempt changes in one partition. The drops come first, then the runs.
#[derive(Clone, Debug, Default)]
pub struct Changes {
    pub runs: BTreeMap<ArrangementId, Run>,
    pub dropped: Vec<Range<ArrangementId>>,
    /// Arrangements that serve only the epochs to come, ascending. History may leave them out.
    pub internal: Vec<ArrangementId>,
}

/// The reply to the last of an attempt's entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Staged {
    /// The attempt is the partition's pending one.
    Yes,
    /// A later attempt has been seen.
    Stale,
    /// The partition has no version `base` to build on.
    UnknownBase,
    /// An entry is missing or malformed.
    Incomplete,
}

impl Staged {
    pub fn decode(reply: &[u8]) -> Result<Self> {
        codec::decode(reply)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub attempt: Attempt,
    pub base: Attempt,
    pub chunk: u32,
    /// How many the attempt has, or [`MORE_TO_COME`].
    pub chunks: u32,
}

/// The part of an entry that follows its header.
#[derive(Clone)]
pub(crate) struct Chunk {
    pub bytes: Bytes,
    pub logged: Option<Logged>,
}

/// An attempt's changes as they come out of the log, and where it has those runs that are in one piece.
pub(crate) struct Received {
    pub changes: Changes,
    pub logged: BTreeMap<ArrangementId, Logged>,
}

const MORE_TO_COME: u32 = u32::MAX;

#[derive(Default, Serialize, Deserialize)]
struct Outline {
    dropped: Vec<Range<ArrangementId>>,
    internal: Vec<ArrangementId>,
    run_bytes: Vec<(ArrangementId, usize)>,
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.dropped.is_empty() && self.runs.values().all(Run::is_empty)
    }

    pub fn encoded_bytes(&self) -> usize {
        self.runs.values().map(Run::encoded_bytes).sum()
    }

    /// The log entries, at least one, that stage these changes as version `attempt`.
    ///
    /// `base` is the partition's last committed version. It promotes the pending attempt if that
    /// is `base`, and drops it otherwise.
    pub fn entries(&self, attempt: Attempt, base: Attempt) -> Vec<Bytes> {
        Staging::new(attempt, base).finish(self)
    }

    /// Rebuilds the changes from all their chunks. Each run gets an allocation of its own, so that
    /// a small one that lives long does not hold a whole entry.
    pub(crate) fn from_chunks(chunks: &[Chunk]) -> Result<Received> {
        let mut rest = Concatenation::new(chunks.iter().map(|chunk| &chunk.bytes[..]).collect());
        let (mut runs, mut logged) = (BTreeMap::new(), BTreeMap::new());
        loop {
            let outline_bytes = rest.take(4)?.get_u32_le();
            let outline = rest.take(outline_bytes as usize)?;
            let (outline, transient) = codec::split::<Outline>(&outline)?;
            let transient: Vec<ArrangementId> =
                if transient.is_empty() { Vec::new() } else { codec::from_slice(transient)? };
            for (id, bytes) in outline.run_bytes {
                let at = rest.reversed.last().filter(|left| (1..=left.len()).contains(&bytes));
                let at = at.and_then(|left| {
                    let chunk = &chunks[chunks.len() - rest.reversed.len()];
                    Some(chunk.logged.as_ref()?.plus(chunk.bytes.len() - left.len()))
                });
                match at {
                    Some(at) => logged.insert(id, at),
                    None => logged.remove(&id),
                };
                match bytes {
                    0 => runs.remove(&id),
                    _ => runs.insert(id, Run::decode(rest.take(bytes)?, transient.contains(&id))?),
                };
            }
            if rest.remaining_bytes == 0 {
                let changes = Self { runs, dropped: outline.dropped, internal: outline.internal };
                return Ok(Received { changes, logged });
            }
        }
    }
}

/// Makes one attempt's log entries, a part at a time. They must be logged in order.
pub struct Staging {
    /// That of the next entry.
    header: Header,
    sent: BTreeMap<ArrangementId, Run>,
}

impl Staging {
    /// See [`Changes::entries`].
    pub fn new(attempt: Attempt, base: Attempt) -> Self {
        Self {
            header: Header { attempt, base, chunk: 0, chunks: MORE_TO_COME },
            sent: BTreeMap::new(),
        }
    }

    pub fn has_begun(&self) -> bool {
        self.header.chunk > 0
    }

    /// The entries for runs that the changes will probably have. None if there are no runs.
    pub fn ahead(&mut self, mut runs: BTreeMap<ArrangementId, Run>) -> Vec<Bytes> {
        runs.retain(|_, run| !run.is_empty());
        if runs.is_empty() {
            return Vec::new();
        }
        let entries = self.part(Outline::default(), &Vec::from_iter(&runs), false);
        self.sent.extend(runs);
        entries
    }

    /// The remaining entries, at least one.
    pub fn finish(mut self, changes: &Changes) -> Vec<Bytes> {
        let mut runs = Vec::from_iter(changes.runs.iter().filter(|(_, run)| !run.is_empty()));
        runs.retain(|(id, run)| {
            self.sent
                .remove(id)
                .is_none_or(|sent| !std::ptr::eq(&sent.encoded()[..], &run.encoded()[..]))
        });
        let (dropped, internal) = (changes.dropped.clone(), changes.internal.clone());
        let run_bytes = self.sent.keys().map(|&withdrawn| (withdrawn, 0)).collect();
        self.part(Outline { dropped, internal, run_bytes }, &runs, true)
    }

    fn part(
        &mut self,
        mut outline: Outline,
        runs: &[(&ArrangementId, &Run)],
        is_last: bool,
    ) -> Vec<Bytes> {
        outline.run_bytes.extend(runs.iter().map(|(id, run)| (**id, run.encoded_bytes())));
        let mut outline = codec::to_vec(&outline);
        let transient = Vec::from_iter(runs.iter().filter(|it| it.1.is_transient).map(|it| *it.0));
        if !transient.is_empty() {
            outline = codec::append(outline, &transient);
        }
        let outline_bytes = (outline.len() as u32).to_le_bytes();
        let mut parts = vec![&outline_bytes[..], &outline];
        parts.extend(runs.iter().map(|(_, run)| &run.encoded()[..]));
        let (sizes, mut rest) = (chunk_sizes(&parts), Concatenation::new(parts));
        if is_last {
            self.header.chunks = self.header.chunk + sizes.len() as u32;
        }
        let entry = |bytes| {
            let entry = codec::encode_with(&self.header, |entry| {
                entry.reserve_exact(bytes + 8);
                rest.copy_into(entry, bytes);
            });
            self.header.chunk += 1;
            entry
        };
        sizes.into_iter().map(entry).collect()
    }
}

fn chunk_sizes(pieces: &[&[u8]]) -> Vec<usize> {
    let mut sizes = Vec::new();
    for piece in pieces {
        let most = if piece.len() > MAX_WHOLE_RUN_BYTES { CHUNK_BYTES } else { usize::MAX };
        for bytes in piece.chunks(most).map(<[u8]>::len) {
            match sizes.last_mut() {
                Some(open) if *open + bytes <= CHUNK_BYTES => *open += bytes,
                _ => sizes.push(bytes),
            }
        }
    }
    sizes
}

/// Checks an entry, and splits it into its header, chunk and version.
pub(crate) fn open_entry(entry: &Bytes, at: Option<Logged>) -> Result<(Header, Chunk, u8)> {
    let payload = codec::Payload::of(entry)?;
    let (header, chunk) = payload.split()?;
    let logged = at.map(|at| at.plus(chunk.as_ptr().addr() - entry.as_ptr().addr()));
    Ok((header, Chunk { bytes: entry.slice_ref(chunk), logged }, payload.version))
}

/// Slices that are read as one.
struct Concatenation<'a> {
    reversed: Vec<&'a [u8]>,
    remaining_bytes: usize,
}

impl<'a> Concatenation<'a> {
    fn new(mut parts: Vec<&'a [u8]>) -> Self {
        parts.reverse();
        Self { remaining_bytes: parts.iter().map(|part| part.len()).sum(), reversed: parts }
    }

    fn take(&mut self, bytes: usize) -> Result<Bytes> {
        if bytes > self.remaining_bytes {
            return Err(malformed("the changes end early"));
        }
        let mut taken = Vec::with_capacity(bytes);
        self.copy_into(&mut taken, bytes);
        Ok(taken.into())
    }

    fn copy_into(&mut self, out: &mut Vec<u8>, mut bytes: usize) {
        self.remaining_bytes -= bytes;
        while bytes > 0
            && let Some(part) = self.reversed.pop()
        {
            let (now, later) = part.split_at(bytes.min(part.len()));
            out.extend_from_slice(now);
            bytes -= now.len();
            self.reversed.extend((!later.is_empty()).then_some(later));
        }
    }
}
