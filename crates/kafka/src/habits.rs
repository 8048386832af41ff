//! What only a partition's earlier records tell of one: whether its origin has renamed a column,
//! and whether a tombstone's key is a JSON string, a text, an integer in binary or a local time.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::{ColumnType, Habits, Kind, Offsets, Relation, Shape, Source};
use tidemark_ingest::json::unquote;
use tidemark_ingest::records::{self, Decoded};

use crate::earlier::Decode;
use crate::stopped::can_stop;
use crate::topic::Record;

pub const RENAMED: Code = Code(*b"55K04");

/// By partition.
pub type AllHabits = BTreeMap<u32, Habits>;

/// What each of some records shows.
pub struct Signs {
    all: Vec<Sign>,
    /// Whether the table's key has a `timestamptz`, of which [`Habits::keeps_quotes`] then tells.
    has_time_key: bool,
    /// Whether a key has the form of which [`Habits::has_binary_keys`] tells for this table.
    may_be_binary: fn(&[u8]) -> bool,
}

#[derive(Clone, Default)]
struct Sign {
    shape: Option<Arc<Shape>>,
    keeps_quotes: Option<bool>,
    /// Whether its time is a local one, if its key has the same as its value.
    agrees_on_local: Option<bool>,
    is_binary: Option<bool>,
    is_tombstone: bool,
}

pub struct Findings {
    /// For each record, what [`Habits::keeps_quotes`] was then.
    pub keep_quotes: Vec<Option<bool>>,
    /// The indexes of the tombstones whose keys are in binary, or printed.
    pub binary: Vec<usize>,
    /// The index of each tombstone with such a key, and whether its row's was a local time.
    pub local_keys: Vec<(usize, bool)>,
    /// The first that stops the source.
    pub obstacle: Option<(usize, Error)>,
    pub habits: AllHabits,
}

pub fn habits_in(places: &Offsets) -> AllHabits {
    places.iter().filter_map(|(partition, at)| Some((*partition, at.last?.habits))).collect()
}

/// Format 4 cannot keep them.
pub fn keep(habits: &AllHabits, places: &mut Offsets) {
    for (partition, at) in places.iter_mut().filter(|_| can_stop()) {
        at.last.iter_mut().zip(habits.get(partition)).for_each(|(last, it)| last.habits = *it);
    }
}

/// As Kafka's own serializers write one.
fn in_binary(key: &[u8]) -> Option<i64> {
    let short = key.try_into().map(|it| i16::from_be_bytes(it).into());
    let int = short.or(key.try_into().map(|it| i32::from_be_bytes(it).into()));
    int.or(key.try_into().map(i64::from_be_bytes)).ok()
}

/// As Kafka Connect's `StringConverter` writes a key with fields, which cannot be read back.
fn is_printed(key: &[u8]) -> bool {
    key.starts_with(b"Struct{")
}

impl Signs {
    /// `plain` is what the records give by themselves.
    pub fn new(
        (table, decode): (&Relation, &impl Decode),
        records: &[records::Record],
        plain: &Decoded,
    ) -> Result<Self> {
        let mut all = Vec::from_iter(
            records.iter().map(|it| Sign { is_tombstone: it.is_tombstone, ..Sign::default() }),
        );
        plain.shapes.iter().for_each(|(at, shape)| all[*at].shape = Some(shape.clone()));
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
        let timed =
            Vec::from_iter(plain.local_keys.iter().filter(|it| !records[it.0].is_tombstone));
        let keys = timed.iter().map(|it| records::Record::new(records[it.0].key, None));
        let in_keys = decode(&Vec::from_iter(keys))?.local_keys;
        for (index, &(at, own)) in timed.into_iter().enumerate() {
            match in_keys.binary_search_by_key(&index, |it| it.0).map(|it| in_keys[it].1) {
                // Nothing follows from a key with another number.
                Ok(key) if key.micros != own.micros => {}
                Ok(key) if key.is_local == own.is_local => {
                    all[at].agrees_on_local = Some(own.is_local)
                }
                _ => all[at].keeps_quotes = Some(own.is_local),
            }
        }
        let is_time = |at: &usize| table.columns[*at].data_type == ColumnType::TimestampTz;
        let has_time_key =
            matches!(&table.kind, Kind::Keyed { primary_key } if primary_key.iter().any(is_time));
        let has_text_key = matches!(&table.kind, Kind::Keyed { primary_key }
            if table.columns[primary_key[0]].data_type.arrow() == DataType::Utf8);
        let may_be_binary =
            if has_text_key { is_printed } else { |it: &[u8]| in_binary(it).is_some() };
        Ok(Self { all, has_time_key, may_be_binary })
    }

    /// Goes through the first of the records, from the habits before them.
    pub fn follow(&self, records: &[Record], mut habits: AllHabits, source: &Source) -> Findings {
        let (mut keep_quotes, mut binary, mut first) = (Vec::new(), Vec::new(), None);
        let mut local_keys = Vec::new();
        for (at, (record, sign)) in records.iter().zip(&self.all).enumerate() {
            let (partition, offset) = (record.partition as u32, record.offset as u64);
            let own = habits.entry(partition).or_default();
            own.keeps_quotes = sign.keeps_quotes.or(own.keeps_quotes);
            own.keeps_quotes.take_if(|it| sign.agrees_on_local == Some(!*it));
            keep_quotes.push(own.keeps_quotes.filter(|_| !self.has_time_key));
            let is_local = own.keeps_quotes.filter(|_| self.has_time_key && sign.is_tombstone);
            local_keys.extend(is_local.map(|it| (at, it)));
            own.has_binary_keys = sign.is_binary.unwrap_or(own.has_binary_keys);
            let fits = || record.key.as_deref().is_some_and(self.may_be_binary);
            binary.extend((own.has_binary_keys && sign.is_tombstone && fits()).then_some(at));
            if sign.shape.as_ref().is_some_and(|it| own.sees_renaming(it))
                && can_stop()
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
            local_keys,
            obstacle: first.map(|at| (at, RENAMED.error(cause))),
            habits,
        }
    }
}
