//! Whether a statement has a key twice, however many it has.
//!
//! Keys are kept as digests. Those that do not fit one run are sorted and go to a file, and the runs are
//! merged at the end.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use arrow::array::RecordBatch;
use itertools::{Either, Itertools, process_results};
use tidemark_base::{Reservation, Result, stop, wide_hash};
use tidemark_catalog::Relation;

use super::offload;
use super::unsaved::keys_of;
use crate::Sessions;

const DIGEST_BYTES: usize = size_of::<u128>();
const RUN_KEYS: usize = 1 << 18;
/// So many are read of a run at a time.
const PAGE_KEYS: usize = 1 << 7;
/// So many are sorted on a thread that serves sockets.
const MAX_INLINE_KEYS: usize = 1 << 12;

pub struct SeenKeys {
    dir: PathBuf,
    /// So many runs of [`RUN_KEYS`].
    file: Option<(File, usize)>,
    latest: Vec<u128>,
    memory: Reservation,
}

impl SeenKeys {
    pub fn new(shared: &Sessions) -> Self {
        let (dir, memory) =
            (shared.node.scratch_dir().into(), shared.node.write_budget().charge(0));
        Self { dir, file: None, latest: Vec::new(), memory }
    }

    pub async fn with(mut self, table: &Relation, rows: &RecordBatch) -> Result<Self> {
        self.latest.extend(keys_of(table, rows).iter().map(wide_hash));
        self.memory.resize(self.latest.capacity() * DIGEST_BYTES);
        while self.latest.len() >= RUN_KEYS {
            self = offload(move || self.write_run().map(|()| self)).await?;
        }
        Ok(self)
    }

    fn write_run(&mut self) -> Result<()> {
        let (file, runs) = match &mut self.file {
            Some(file) => file,
            None => self.file.insert((tempfile::tempfile_in(&self.dir)?, 0)),
        };
        self.latest[..RUN_KEYS].sort_unstable();
        let mut out = BufWriter::new(&*file);
        self.latest.drain(..RUN_KEYS).try_for_each(|key| out.write_all(&key.to_le_bytes()))?;
        out.flush()?;
        *runs += 1;
        // Unsynced pages would count as memory.
        Ok(file.sync_data()?)
    }

    pub async fn has_repeat(self) -> Result<bool> {
        match self.file.is_none() && self.latest.len() <= MAX_INLINE_KEYS {
            true => self.merge(),
            false => offload(move || self.merge()).await,
        }
    }

    fn merge(mut self) -> Result<bool> {
        self.latest.sort_unstable();
        let stored = self.file.iter().flat_map(|(file, runs)| {
            (0..*runs).map(move |run| {
                let starts = (run * RUN_KEYS..(run + 1) * RUN_KEYS).step_by(PAGE_KEYS);
                Either::Left(starts.map(move |start| read_page(file, start)).flatten_ok())
            })
        });
        let all = stored.chain([Either::Right(self.latest.iter().copied().map(Ok))]);
        // An error comes first.
        let merged = all.kmerge_by(|a, b| a.as_ref().ok() < b.as_ref().ok());
        process_results(merged, |keys| keys.tuple_windows().any(|(a, b)| a == b))
    }
}

fn read_page(file: &File, first_key: usize) -> Result<[u128; PAGE_KEYS]> {
    stop::check()?;
    let mut page = [[0; DIGEST_BYTES]; PAGE_KEYS];
    file.read_exact_at(page.as_flattened_mut(), (first_key * DIGEST_BYTES) as u64)?;
    Ok(page.map(u128::from_le_bytes))
}
