//! The memory that a region's list of segments takes.

use super::{ColumnInfo, Segment};
use crate::Region;

/// About what a segment's path takes, and a column's name and bounds.
const SEGMENT_HEAP_BYTES: usize = 128;
const COLUMN_HEAP_BYTES: usize = 64;
/// A checkpoint copies the list.
const COPIES: usize = 2;

impl Region {
    /// About how much memory its list of segments takes. Visits every segment.
    pub fn list_bytes(&self) -> usize {
        let segments = self.contents.lock().segments.clone();
        let bytes = segments.iter().map(|segment| {
            let columns =
                segment.info.columns.len() * (size_of::<ColumnInfo>() + COLUMN_HEAP_BYTES);
            size_of::<Segment>() + SEGMENT_HEAP_BYTES + columns
        });
        bytes.sum::<usize>() * COPIES
    }
}
