//! What the dataflow makes and an epoch carries.

use bytes::Bytes;

use crate::PartitionId;

/// Changes on their way to one partition's next stage.
#[derive(Clone, Debug)]
pub struct Parcel {
    pub partition: PartitionId,
    pub bytes: Bytes,
}

impl Parcel {
    /// Stands for the partition of a source's rows that its reader has yet to combine.
    pub const UNCOMBINED: PartitionId = PartitionId(u32::MAX - 1);
}
