//! Finding the view whose work kills this node, as running out of memory or stack does.
//!
//! The write that it dies on is saved, so such a view would stop all others for good. For a while
//! after a restart, each piece of work that could wait in a backlog is therefore noted in a file for
//! as long as it runs. The file is not synced, since it need only outlive the process. Work that
//! several lives of the node in a row have died in is not tried again until its view is resumed.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use itertools::Itertools;
use parking_lot::Mutex;
use tidemark_base::ArrangementId;
use tidemark_dataflow::Witness;

const FILE_NAME: &str = "running";
/// Fewer may be chance: an operator's `kill` while a busy step runs.
const FATAL_DEATHS: u64 = 3;
/// From a restarted node's first epoch on.
const WATCHED_FOR: Duration = Duration::from_secs(60);
const NOTE_BYTES: usize = 16;

/// A life of the node, counted from one, and a queue, or zero to say only that the life began.
/// A free slot has no life.
type Note = [u64; 2];

#[derive(Debug)]
pub(crate) struct Crashes {
    file: File,
    life: u64,
    watched_since: OnceLock<Instant>,
    fatal: Mutex<BTreeSet<ArrangementId>>,
    /// By slot. The first ones have what the last lives left.
    is_taken: Mutex<Vec<bool>>,
}

impl Crashes {
    pub fn open(dir: &Path) -> std::io::Result<Arc<Self>> {
        let path = dir.join(FILE_NAME);
        let file = File::options().create(true).truncate(false).write(true).open(&path)?;
        let words: Vec<_> =
            std::fs::read(&path)?.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)).collect();
        let mut notes: Vec<Note> = words.as_chunks().0.iter().copied().unique().collect();
        let life = notes.iter().map(|note| note[0]).max().unwrap_or(0).saturating_add(1);
        notes.retain(|note| note[0] > 0 && note[1] > 0 && life - note[0] <= FATAL_DEATHS);
        let deaths = notes.iter().counts_by(|note| ArrangementId(note[1]));
        let fatal = deaths.into_iter().filter(|it| it.1 as u64 == FATAL_DEATHS).map(|it| it.0);
        let fatal = Mutex::new(fatal.collect());
        notes.push([life, 0]);
        let is_taken = Mutex::new(vec![true; notes.len()]);
        let crashes = Self { file, life, watched_since: OnceLock::new(), fatal, is_taken };
        // A full disk must not keep the node from starting.
        notes.iter().enumerate().for_each(|(slot, note)| crashes.write(slot, *note));
        crashes.file.set_len((notes.len() * NOTE_BYTES) as u64)?;
        Ok(Arc::new(crashes))
    }

    /// For an epoch: who watches its work, and the queues whose work is not to be done. Those that
    /// are no longer `running` have been suspended, and get another chance.
    pub fn for_epoch(
        self: &Arc<Self>,
        is_running: impl Fn(&ArrangementId) -> bool,
    ) -> (Option<Arc<dyn Witness>>, BTreeSet<ArrangementId>) {
        if self.life == 1 || self.watched_since.get_or_init(Instant::now).elapsed() > WATCHED_FOR {
            return (None, BTreeSet::new());
        }
        let mut fatal = self.fatal.lock();
        fatal.retain(is_running);
        (Some(self.clone()), fatal.clone())
    }

    /// A disk that cannot take a note must not stop the views.
    fn write(&self, slot: usize, note: Note) {
        let offset = (slot * NOTE_BYTES) as u64;
        _ = self.file.write_all_at(note.map(u64::to_le_bytes).as_flattened(), offset);
    }
}

/// It is freed even if the work panics, which the node survives.
struct Slot<'a>(&'a Crashes, usize);

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.0.write(self.1, Note::default());
        self.0.is_taken.lock()[self.1] = false;
    }
}

impl Witness for Crashes {
    fn watch(&self, queue: ArrangementId, run: &mut dyn FnMut()) {
        let mut is_taken = self.is_taken.lock();
        let free = is_taken.iter().position(|is_taken| !is_taken).unwrap_or(is_taken.len());
        let slots = is_taken.len().max(free + 1);
        is_taken.resize(slots, false);
        is_taken[free] = true;
        drop(is_taken);
        let _slot = Slot(self, free);
        self.write(free, [self.life, queue.0]);
        run();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_work_that_three_lives_in_a_row_die_in_is_fatal_until_it_is_suspended() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(FILE_NAME);
        assert!(Crashes::open(dir.path()).unwrap().for_epoch(|_| true).0.is_none());
        for queue in [7, 7, 8, 7, 7, 7] {
            let (witness, fatal) = Crashes::open(dir.path()).unwrap().for_epoch(|_| true);
            let (witness, mut left) = (witness.unwrap(), Vec::new());
            assert!(fatal.is_empty());
            // It finishes other work, and dies while two threads do this.
            witness.watch(ArrangementId(1), &mut || {});
            witness.watch(ArrangementId(queue), &mut || {
                witness.watch(ArrangementId(queue), &mut || left = std::fs::read(&path).unwrap())
            });
            std::fs::write(&path, left).unwrap();
        }
        let crashes = Crashes::open(dir.path()).unwrap();
        assert_eq!(crashes.for_epoch(|_| true).1, [ArrangementId(7)].into());
        assert!(
            crashes.for_epoch(|_| false).1.is_empty() && crashes.for_epoch(|_| true).1.is_empty()
        );
    }
}
