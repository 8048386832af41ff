//! Byte strings in one allocation.

pub use tidemark_state::{compare, same};

/// A list of byte strings.
#[derive(Clone, Debug, Default)]
pub struct ByteRows {
    pub(crate) bytes: Vec<u8>,
    pub(crate) ends: Vec<usize>,
}

impl<'a> FromIterator<&'a [u8]> for ByteRows {
    fn from_iter<I: IntoIterator<Item = &'a [u8]>>(rows: I) -> Self {
        let rows = rows.into_iter();
        let mut collected = Self::with_capacity(rows.size_hint().0, 16 * rows.size_hint().0);
        rows.for_each(|row| collected.push(row));
        collected
    }
}

impl ByteRows {
    pub fn with_capacity(rows: usize, bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ends: Vec::with_capacity(rows) }
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub fn get(&self, row: usize) -> &[u8] {
        let start = if row == 0 { 0 } else { self.ends[row - 1] };
        &self.bytes[start..self.ends[row]]
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> + DoubleEndedIterator + Clone {
        (0..self.len()).map(|row| self.get(row))
    }

    pub fn slices(&self) -> Vec<&[u8]> {
        self.iter().collect()
    }

    #[inline]
    pub fn push(&mut self, row: &[u8]) {
        self.push_with(|bytes| bytes.extend_from_slice(row));
    }

    /// Adds the row that `write` appends.
    #[inline]
    pub fn push_with(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        write(&mut self.bytes);
        self.ends.push(self.bytes.len());
    }

    /// Each row followed by the same row of `other`.
    #[must_use]
    pub fn joined_with(&self, other: &ByteRows) -> ByteRows {
        let mut joined =
            ByteRows::with_capacity(self.len(), self.size_bytes() + other.size_bytes());
        for (first, second) in self.iter().zip(other.iter()) {
            joined.bytes.extend_from_slice(first);
            joined.push(second);
        }
        joined
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ends.clear();
    }

    /// Adds a row, unless it is the same as the last. Returns its position.
    #[inline]
    pub fn push_distinct(&mut self, row: &[u8]) -> u32 {
        if self.is_empty() || !same(self.get(self.len() - 1), row) {
            self.push(row);
        }
        self.len() as u32 - 1
    }

    /// A row's first 16 bytes, padded with zeros.
    #[inline]
    fn head(&self, row: usize) -> u128 {
        let (length, end) = (self.get(row).len(), self.ends[row]);
        let mut head = [0; 16];
        match self.bytes[end - length..].first_chunk() {
            Some(bytes) => head = *bytes,
            None => head[..length].copy_from_slice(self.get(row)),
        }
        u128::from_be_bytes(head) & !u128::MAX.unbounded_shr(8 * length.min(16) as u32)
    }

    /// The rows' positions in ascending order of their bytes. Equal rows keep their order.
    pub fn sorted_order(&self) -> Vec<u32> {
        if self.iter().is_sorted_by(|a, b| compare(a, b).is_le()) {
            return (0..self.len() as u32).collect();
        }
        // A row's position takes the place of the last bytes of its head, so that plain numbers are
        // sorted.
        let mut order: Vec<u128> =
            (0..self.len()).map(|row| self.head(row) >> 32 << 32 | row as u128).collect();
        order.sort_unstable();
        let bytes = |entry: &u128| self.get(*entry as u32 as usize);
        for tied in order.chunk_by_mut(|a, b| a >> 32 == b >> 32).filter(|tied| tied.len() > 1) {
            tied.sort_by(|a, b| compare(bytes(a), bytes(b)));
        }
        order.into_iter().map(|entry| entry as u32).collect()
    }

    /// The distinct rows in ascending order, and each original row's position among them.
    pub fn distinct(&self) -> (ByteRows, Vec<u32>) {
        let mut distinct = ByteRows::with_capacity(self.len(), self.size_bytes());
        let mut places = vec![0; self.len()];
        for row in self.sorted_order() {
            places[row as usize] = distinct.push_distinct(self.get(row as usize));
        }
        (distinct, places)
    }
}
