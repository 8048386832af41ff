//! Finds the *hot* keys, which have so many rows in an epoch that rewriting their groups costs less
//! than queueing the rows. Any row may be merged in its own epoch, so a wrong guess only costs time.

/// A key is hot if it has this many rows for each group that they are expected to change...
const ROWS_PER_GROUP: usize = 4;
/// ...and this many times the mean key's. Where all keys are alike, the queue is judged as a whole.
const TIMES_THE_MEAN: usize = 4;

#[derive(Default)]
pub(super) struct HotKeys {
    /// The number of the key of each of the epoch's rows.
    keys: Vec<u32>,
    /// How many rows each key has among those.
    rows: Vec<u32>,
    /// How many keys were last found hot.
    found: usize,
    /// In one target, as the last hot keys had. It fades while there are none, so that they are tried again.
    groups_per_key: usize,
}

impl HotKeys {
    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.rows[..])
    }

    pub fn start_epoch(&mut self) {
        self.keys.clear();
        self.rows.clear();
    }

    /// Takes the next rows' keys, which are numbered below `count`.
    pub fn push(&mut self, keys: &[u32], count: usize) {
        self.rows.resize(count, 0);
        let rows = &mut self.rows[..];
        keys.iter().for_each(|&key| rows[key as usize] += 1);
        self.keys.extend_from_slice(keys);
    }

    /// How many keys the epoch has had, hot or not.
    pub fn epoch_keys(&self) -> usize {
        self.rows.iter().filter(|rows| **rows > 0).count()
    }

    /// Whether each of the epoch's rows has a hot key, given how many targets they reach.
    pub fn find(&mut self, targets: usize) -> impl Iterator<Item = bool> {
        let (groups, mean_rows) = (
            targets * self.groups_per_key.max(1),
            self.keys.len().div_ceil(self.epoch_keys().max(1)),
        );
        let least_rows = (ROWS_PER_GROUP * groups).max(TIMES_THE_MEAN * mean_rows);
        let (rows, is_hot) = (&self.rows[..], move |rows: u32| rows as usize >= least_rows);
        self.found = rows.iter().filter(|rows| is_hot(**rows)).count();
        std::mem::take(&mut self.keys).into_iter().map(move |key| is_hot(rows[key as usize]))
    }

    /// Learns how many groups the rows that were found hot have had, as the mean of the targets.
    pub fn note_groups(&mut self, groups: usize) {
        self.groups_per_key = match self.found {
            0 => self.groups_per_key.saturating_sub(1),
            found => groups.div_ceil(found),
        };
    }
}
