//! Keeps a region's write names within the budget: moves them to files, and merges those.
//!
//! Each replica does this by itself, and no reply depends on where a name is. Producers that number
//! their writes take so little that most regions never make a file.

use std::sync::Arc;

use itertools::Itertools;
use tidemark_base::{Budget, Result};

use crate::name_file::NameFile;
use crate::region::{Disk, Region};

/// A region's names spill once they take one part in this many of the budget, or the most.
const SPILL_ONE_IN: usize = 32;
const MAX_UNSPILLED_BYTES: usize = 8 << 20;
/// This many files of about one size are merged.
const MERGE_FAN_IN: usize = 4;
/// A merge holds up the region's flushes, so it takes no more.
const MAX_MERGED_RECORDS: u64 = 1 << 19;

fn is_due(bytes: usize, budget: &Budget) -> bool {
    // As the budget fills the threshold falls, as that of a flush does.
    let headroom = (budget.limit_bytes() / 4 * 3).saturating_sub(budget.used_bytes());
    bytes > (budget.limit_bytes() / SPILL_ONE_IN).min(MAX_UNSPILLED_BYTES).min(headroom / 2)
}

fn pick_merge(files: &[Arc<NameFile>]) -> Option<Vec<Arc<NameFile>>> {
    let by_size = files.iter().cloned().sorted_by_key(|file| file.info.records).collect_vec();
    let is_ripe = |some: &&[Arc<NameFile>]| {
        let records: u64 = some.iter().map(|file| file.info.records).sum();
        records <= MAX_MERGED_RECORDS && some[MERGE_FAN_IN - 1].info.records * 2 <= records
    };
    by_size.windows(MERGE_FAN_IN).find(is_ripe).map(<[_]>::to_vec)
}

impl Region {
    /// Spills, merges and filters names, as each is due. Blocks.
    pub(crate) fn maintain_names(&self, disk: &mut Disk) -> Result<()> {
        let mut contents = self.contents.lock();
        if self.budget.is_exceeded() {
            contents.tail.dedup.shorten_watch();
            contents.account();
        }
        let dedup = &mut contents.tail.dedup;
        let spilling = is_due(dedup.spillable_bytes(), &self.budget).then(|| dedup.freeze());
        let (mut files, expired_before_us) = (dedup.files.clone(), dedup.expired_before_us());
        drop(contents);

        let has_spilled = spilling.is_some();
        if let Some(frozen) = spilling {
            let records = frozen.records();
            let file =
                NameFile::write(&self.dir, records.len() as u64, records.into_iter().map(Ok));
            files.push(Arc::new(file?));
            let mut contents = self.contents.lock();
            contents.tail.dedup.thaw(files.clone());
            contents.account();
        }
        while has_spilled && let Some(inputs) = pick_merge(&files) {
            let merged = NameFile::merge(&self.dir, &inputs, expired_before_us)?;
            merged.load_filter(&self.budget)?;
            files.retain(|file| !inputs.iter().any(|input| Arc::ptr_eq(input, file)));
            files.push(Arc::new(merged));
            self.contents.lock().tail.dedup.files = files.clone();
        }
        if has_spilled {
            // A restart would replay the log into memory, so the log must not outgrow that.
            self.save(disk)?;
        }
        // A filter spares as many reads whatever its size, so the smallest come first.
        files.sort_by_key(|file| file.info.records);
        files
            .iter()
            .map(|file| file.load_filter(&self.budget))
            .find(|it| *it != Ok(false))
            .transpose()?;
        Ok(())
    }
}
