//! What only a partition's earlier records tell of one: whether its origin has renamed a column,
//! whether a tombstone only repeats a delete, and whether its key is a JSON string, a text or binary.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use tidemark_base::{Code, Error, release, stable_hash};
use tidemark_catalog::{Habits, Kind, Offsets, Relation, Shape, Source};
use tidemark_ingest::json::unquote;
use tidemark_ingest::records::{self, Decoded, is_printed};

use crate::topic::Record;

pub const RENAMED: Code = Code(*b"55K04");

/// By partition.
pub type AllHabits = BTreeMap<u32, Habits>;

/// What each of some records shows.
pub struct Signs {
    all: Vec<Sign>,
    /// Whether a key has the form of which [`Habits::has_binary_keys`] tells for this table.
    may_be_binary: fn(&[u8]) -> bool,
}

#[derive(Clone, Default)]
struct Sign {
    shape: Option<Arc<Shape>>,
    keeps_quotes: Option<bool>,
    is_binary: Option<bool>,
    is_tombstone: bool,
    is_delete: bool,
}

pub struct Findings {
    /// For each record, what [`Habits::keeps_quotes`] was then.
    pub keep_quotes: Vec<Option<bool>>,
    /// The indexes of the tombstones whose keys are in binary, or printed.
    pub binary: Vec<usize>,
    /// Those of the tombstones that follow their own delete.
    pub spent: Vec<usize>,
    /// The first that stops the source.
    pub obstacle: Option<(usize, Error)>,
    pub habits: AllHabits,
}

pub fn habits_in(places: &Offsets) -> AllHabits {
    places.iter().filter_map(|(partition, at)| Some((*partition, at.last?.habits))).collect()
}

pub fn keep(habits: &AllHabits, places: &mut Offsets) {
    for (partition, at) in places {
        if let (Some(last), Some(own)) = (&mut at.last, habits.get(partition)) {
            let deleted_key = own.deleted_key.filter(|_| release::in_force() >= 6);
            last.habits = *own;
            last.habits.deleted_key = deleted_key;
        }
    }
}

/// As Kafka's own serializers write one.
fn in_binary(key: &[u8]) -> Option<i64> {
    let short = key.try_into().map(|it| i16::from_be_bytes(it).into());
    let int = short.or(key.try_into().map(|it| i32::from_be_bytes(it).into()));
    int.or(key.try_into().map(i64::from_be_bytes)).ok()
}

impl Signs {
    /// `plain` is what the records give by themselves.
    pub fn new(table: &Relation, records: &[records::Record], plain: &Decoded) -> Self {
        let mut all = Vec::from_iter(
            records.iter().map(|it| Sign { is_tombstone: it.is_tombstone, ..Sign::default() }),
        );
        plain.shapes.iter().for_each(|(at, shape)| all[*at].shape = Some(shape.clone()));
        plain.deletes.iter().for_each(|at| all[*at].is_delete = true);
        if let Kind::Keyed { primary_key } = &table.kind
            && let [column] = primary_key[..]
        {
            let texts =
                plain.runs.iter().filter_map(|it| it.1.column(column).as_string_opt::<i32>());
            let has_row = |at: &usize| plain.rejects.binary_search_by_key(at, |it| it.0).is_err();
            for (at, text) in (0..plain.count).filter(has_row).zip(texts.flatten()) {
                let key = records[at].key.and_then(|it| str::from_utf8(it).ok());
                let own = key.zip(text).filter(|_| !records[at].is_tombstone);
                all[at].is_binary =
                    own.map(|(key, text)| is_printed(key.as_bytes()) && key != text);
                let key = key.filter(|it| it.trim_ascii_start().starts_with('"'));
                all[at].keeps_quotes = match key.filter(|_| !records[at].is_tombstone).zip(text) {
                    Some((key, text)) if key == text => Some(true),
                    Some((key, text)) if unquote(key).is_ok_and(|it| it == text) => Some(false),
                    _ => None,
                };
            }
            let keys = plain.runs.iter().map(|it| it.1.column(column));
            let integers = keys.filter(|it| it.data_type().is_integer());
            let integers = Vec::from_iter(integers.flat_map(|it| cast(it, &DataType::Int64)));
            let integers = integers.iter().flat_map(|it| it.as_primitive::<Int64Type>().values());
            for (at, own) in (0..plain.count).filter(has_row).zip(integers) {
                let key = records[at].key.filter(|_| !records[at].is_tombstone);
                all[at].is_binary = key.map(|it| in_binary(it) == Some(*own));
            }
        }
        let has_text_key = matches!(&table.kind, Kind::Keyed { primary_key }
            if table.columns[primary_key[0]].data_type.arrow() == DataType::Utf8);
        let may_be_binary =
            if has_text_key { is_printed } else { |it: &[u8]| in_binary(it).is_some() };
        Self { all, may_be_binary }
    }

    /// Goes through the first of the records, from the habits before them.
    pub fn follow(&self, records: &[Record], mut habits: AllHabits, source: &Source) -> Findings {
        let (mut keep_quotes, mut binary, mut first) = (Vec::new(), Vec::new(), None);
        let mut spent = Vec::new();
        for (at, (record, sign)) in records.iter().zip(&self.all).enumerate() {
            let (partition, offset) = (record.partition as u32, record.offset as u64);
            let own = habits.entry(partition).or_default();
            own.keeps_quotes = sign.keeps_quotes.or(own.keeps_quotes);
            keep_quotes.push(own.keeps_quotes);
            let key = || record.key.as_deref().map(stable_hash);
            let deleted =
                std::mem::replace(&mut own.deleted_key, sign.is_delete.then(key).flatten());
            spent
                .extend((sign.is_tombstone && deleted.is_some() && deleted == key()).then_some(at));
            own.has_binary_keys = sign.is_binary.unwrap_or(own.has_binary_keys);
            let fits = || record.key.as_deref().is_some_and(self.may_be_binary);
            binary.extend((own.has_binary_keys && sign.is_tombstone && fits()).then_some(at));
            if sign.shape.as_ref().is_some_and(|it| own.sees_renaming(it))
                && !source.accepts(RENAMED, partition, offset)
            {
                first = first.or(Some(at));
            }
        }
        let cause =
            "that event lacks a field which the last had, and has a new one that fills no column";
        Findings {
            keep_quotes,
            binary,
            spent,
            obstacle: first.map(|at| (at, RENAMED.error(cause))),
            habits,
        }
    }
}
