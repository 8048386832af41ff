//! Partial results: groups, their accumulators, and the way to their owners.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use tidemark_base::{Error, PartitionId};

use super::layout::Layout;
use super::states::States;
use crate::row::frame::{ExprId, Frame, Selection, keep_least};
use crate::row::grouper::Grouper;
use crate::{ByteRows, codec, take_rows};

/// Groups and their accumulators, on the way to the groups' owners.
pub(crate) struct Partial {
    pub grouper: Grouper,
    pub states: States,
}

impl Partial {
    pub fn new(key_types: &[DataType], layout: &Arc<Layout>) -> Self {
        Self { grouper: Grouper::new(key_types), states: States::new(layout, 0) }
    }

    /// The group of each wanted row, and the rows whose keys fail. Those keys count as NULL.
    pub fn assign(
        &mut self,
        frame: &Frame,
        keys: &[ExprId],
        wanted: &Selection,
    ) -> (Vec<u32>, Vec<(u32, Error)>) {
        let assigned = number_wanted(frame, keys, wanted, |k, rows| self.grouper.assign(k, rows));
        self.states.grow_to(self.grouper.len());
        assigned
    }
}

/// Evaluates keys and has `number` see only the wanted rows. Also gives the rows whose keys fail.
pub(super) fn number_wanted(
    frame: &Frame,
    keys: &[ExprId],
    wanted: &Selection,
    number: impl FnOnce(&[ArrayRef], usize) -> Vec<u32>,
) -> (Vec<u32>, Vec<(u32, Error)>) {
    let (mut columns, mut errors) = (Vec::new(), Vec::new());
    for &key in keys {
        let evaluated = frame.values(key, wanted);
        columns.push(evaluated.values);
        errors.extend(evaluated.errors);
    }
    keep_least(&mut errors);
    if wanted.is_all() {
        return (number(&columns, frame.rows), errors);
    }
    let (rows, mut groups) = (wanted.rows(), vec![0; frame.rows]);
    let numbers = number(&take_rows(&columns, rows), rows.len());
    rows.iter().zip(numbers).for_each(|(&row, group)| groups[row as usize] = group);
    (groups, errors)
}

/// Gives `post` each group's number, encoded key and owner.
pub(crate) fn route_groups(
    keys: &[ArrayRef],
    partition_keys: usize,
    groups: usize,
    partitions: u32,
    mut post: impl FnMut(usize, &[u8], PartitionId),
) {
    let (encoded, owners) = place_groups(keys, partition_keys, groups, partitions);
    for (group, (key, owner)) in encoded.iter().zip(owners).enumerate() {
        post(group, key, owner);
    }
}

/// Each group's encoded key, and its owner.
pub(super) fn place_groups(
    keys: &[ArrayRef],
    partition_keys: usize,
    groups: usize,
    partitions: u32,
) -> (ByteRows, Vec<PartitionId>) {
    let (encoded, leading) = (codec::encode_keys(keys, groups), &keys[..partition_keys]);
    // Leading columns of fixed width need not be encoded again by themselves.
    let widths = leading.iter().map(|column| Some(1 + column.data_type().primitive_width()?));
    let owners = match widths.sum::<Option<usize>>() {
        Some(bytes) => {
            encoded.iter().map(|key| codec::partition_of(&key[..bytes], partitions)).collect()
        }
        None => codec::partitions_of(leading, groups, partitions),
    };
    (encoded, owners)
}
