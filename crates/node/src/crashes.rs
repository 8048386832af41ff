//! Finding the view whose work kills this node, as running out of memory or stack does.
//!
//! An epoch that fails is tried again, so such a view would stop all others for good. While an epoch
//! is being tried again, each piece of work that could wait in a backlog is noted in a file for as
//! long as it runs. The file is not synced, since it need only outlive the process. Work that two
//! lives of the node have died in, in one epoch, is not tried a third time.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use tidemark_base::{ArrangementId, Epoch};
use tidemark_dataflow::Witness;

const FILE_NAME: &str = "running";
/// One death may be chance: an operator's `kill`, or other work that ran beside it.
const FATAL_DEATHS: usize = 2;
const NOTE_BYTES: usize = 24;

/// An epoch, a queue, and a life of the node, counted from one. All zeros is a free slot.
type Note = [u64; 3];

#[derive(Debug)]
pub(crate) struct Crashes {
    file: File,
    /// What earlier lives left of the last epoch that they noted. These have the first slots.
    left: Vec<Note>,
    life: u64,
    is_taken: Mutex<Vec<bool>>,
}

impl Crashes {
    pub fn open(dir: &Path) -> std::io::Result<Arc<Self>> {
        let path = dir.join(FILE_NAME);
        let file = File::options().create(true).truncate(false).write(true).open(&path)?;
        let words: Vec<_> =
            std::fs::read(&path)?.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)).collect();
        let notes = words.as_chunks().0.iter().copied().filter(|note: &Note| note[2] > 0);
        let left: Vec<_> = notes.unique().max_set_by_key(|note| note[0]);
        let life = left.iter().map(|note| note[2]).max().unwrap_or(0).saturating_add(1);
        let crashes = Self { file, life, is_taken: Mutex::new(vec![true; left.len()]), left };
        crashes.left.iter().enumerate().try_for_each(|(slot, note)| crashes.write(slot, *note))?;
        crashes.file.set_len((crashes.left.len() * NOTE_BYTES) as u64)?;
        Ok(Arc::new(crashes))
    }

    /// The queues whose work is not to be done in this epoch.
    pub fn fatal(&self, epoch: Epoch) -> BTreeSet<ArrangementId> {
        let deaths = self.left.iter().filter(|note| note[0] == epoch.0).counts_by(|note| note[1]);
        deaths.into_iter().filter(|it| it.1 >= FATAL_DEATHS).map(|it| ArrangementId(it.0)).collect()
    }

    pub fn witness(self: &Arc<Self>, epoch: Epoch) -> Arc<dyn Witness> {
        Arc::new(Watch { crashes: self.clone(), epoch })
    }

    fn write(&self, slot: usize, note: Note) -> std::io::Result<()> {
        self.file
            .write_all_at(note.map(u64::to_le_bytes).as_flattened(), (slot * NOTE_BYTES) as u64)
    }
}

#[derive(Debug)]
struct Watch {
    crashes: Arc<Crashes>,
    epoch: Epoch,
}

/// It is freed even if the work panics, which the node survives.
struct Slot<'a>(&'a Crashes, usize);

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        _ = self.0.write(self.1, Note::default());
        self.0.is_taken.lock()[self.1] = false;
    }
}

impl Witness for Watch {
    fn watch(&self, queue: ArrangementId, run: &mut dyn FnMut()) {
        let mut is_taken = self.crashes.is_taken.lock();
        let free = is_taken.iter().position(|is_taken| !is_taken).unwrap_or(is_taken.len());
        let slots = is_taken.len().max(free + 1);
        is_taken.resize(slots, false);
        is_taken[free] = true;
        drop(is_taken);
        let _slot = Slot(&self.crashes, free);
        // A disk that cannot take the note must not stop the views.
        _ = self.crashes.write(free, [self.epoch.0, queue.0, self.crashes.life]);
        run();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_work_that_two_lives_die_in_within_one_epoch_is_fatal() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(FILE_NAME);
        // Finishes the work of queue 1, and dies while two threads do that of `queue`.
        let live = |epoch, queue| {
            let (witness, mut left) =
                (Crashes::open(dir.path()).unwrap().witness(Epoch(epoch)), Vec::new());
            witness.watch(ArrangementId(1), &mut || {});
            witness.watch(ArrangementId(queue), &mut || {
                witness.watch(ArrangementId(queue), &mut || left = std::fs::read(&path).unwrap())
            });
            std::fs::write(&path, left).unwrap();
            let next = Crashes::open(dir.path()).unwrap();
            assert!(next.fatal(Epoch(epoch + 1)).is_empty());
            next.fatal(Epoch(epoch)).into_iter().map(|it| it.0).collect_vec()
        };
        assert!([live(5, 7), live(6, 7), live(6, 8)].iter().all(Vec::is_empty));
        assert_eq!(live(6, 7), [7]);
    }
}
