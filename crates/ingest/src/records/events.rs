//! Debezium's change events, and what one leaves open if its origin does not log whole rows.

use std::borrow::Cow;

use arrow::array::AsArray;
use bytes::BytesMut;
use itertools::Itertools;
use tidemark_base::release;
use tidemark_sql::batch::columns_bytes;
use tidemark_sql::round_times;
use tidemark_sql::value::json;

use super::named::{Fields, Rows, Syntax};
use super::*;
use crate::names::Difference;

/// PostgreSQL moves a row's longest values out of it until the rest has about so much.
const INLINE_BYTES: usize = 2000;
/// What an array takes there besides its elements.
const HEADER_BYTES: usize = 24;
/// No time, number or UUID is sent as more.
const SCALAR_BYTES: usize = 40;

impl<'a, S: Syntax<'a>> Rows<'a, S> {
    /// Goes from an event's fields to those of its row. Says what is to be done with that, and
    /// whether it is an update that does not tell what the row was.
    pub(super) fn enter_event(&mut self, record: &Record<'a>) -> Result<(Op, bool)> {
        let [kind, before, after] = ["op", "before", "after"]
            .map(|name| self.fields.iter().find(|it| it.0 == name).map(|it| it.1));
        let kind = kind.and_then(|it| self.syntax.string(it)).unwrap_or_default();
        let (op, field) = match &*kind {
            _ if let Aspect::KeyIn(field) = record.aspect => (Op::Remove, field),
            "c" | "r" | "u" => (Op::Insert, "after"),
            "d" => (Op::Remove, "before"),
            "t" => return Err(truncation()),
            _ => return Err(malformed("a change event needs an \"op\" of c, r, u or d")),
        };
        let row = if field == "after" { after } else { before };
        if !row.is_some_and(|it| self.syntax.enter(it, &mut self.fields)) {
            return Err(malformed(format_args!("the change event has no row in \"{field}\"")));
        }
        self.places.find(&self.fields)?;
        self.shape = (op == Op::Insert).then(|| self.places.shape());
        let mut old = Vec::new();
        let has_old = op == Op::Insert && before.is_some_and(|it| self.syntax.enter(it, &mut old));
        let lacks_old_row = op == Op::Insert && kind == "u" && !has_old;
        // The columns of the key whose old values the event may not have.
        let mut open = Vec::new();
        for ((name, value), place) in self.fields.iter().zip(&self.places.columns) {
            let Some(place) = place.filter(|it| is_needed(self.table, Op::Remove, *it)) else {
                continue;
            };
            let is_filler = || self.is_filler((name, *value), place);
            match record.aspect {
                Aspect::KeyIn(_) => {}
                Aspect::Plain
                    if has_old && old.iter().any(|it| it.0 == *name && it.1 != *value) =>
                {
                    return Err(needs_earlier_row());
                }
                _ => {
                    open.extend((lacks_old_row || op == Op::Remove && is_filler()).then_some(place))
                }
            }
        }
        // The record's key is the origin's, which no update changes. Before format 5, no row is read back.
        if let Some(key) = record.key.filter(|_| !open.is_empty() && release::in_force() >= 5)
            && let named = self.fields_in_key(key)
            && !named.is_empty()
            && !open.iter().all(|at| named.iter().any(|it| it.0 == *at))
            // A key with other columns may have been chosen for the topic, and an update cannot tell.
            && (op == Op::Remove || named.iter().all(|it| is_needed(self.table, Op::Remove, it.0)))
        {
            self.origin_key = Some(self.values_of(&named)?);
            if record.earlier()?.is_empty() {
                return Err(lacks_old_key());
            }
        }
        Ok((op, lacks_old_row))
    }

    /// Whether a delete may have this value because its origin has not logged the column.
    fn is_filler(&self, (name, value): (&str, S::Value), place: usize) -> bool {
        self.syntax.is_default(name, value)
            || self.syntax.sent(name, value, place).is_ok_and(|it| connect::is_filler(&it))
    }

    /// Whether a flattened event is a delete in the form of a row, which no column can mark as one.
    pub(super) fn is_rewritten_delete(&self, record: &Record<'a>) -> Result<bool> {
        let fields = || self.fields.iter().zip(&self.places.columns);
        if !self.fields.iter().any(|it| it.0 == "__deleted" && self.syntax.is_true(it.1))
            || fields().any(|(it, at)| at.is_some() && matches!(&*it.0, "__deleted" | "__op"))
        {
            return Ok(false);
        }
        let named = record.key.map(|it| self.fields_in_key(it)).unwrap_or_default();
        let is_open = |at: &usize| {
            is_needed(self.table, Op::Remove, *at) && named.iter().all(|it| it.0 != *at)
        };
        let is_unlogged = |(it, at): (&(Cow<str>, _), &Option<usize>)| {
            at.filter(is_open).is_some_and(|at| self.is_filler((&it.0, it.1), at))
        };
        match fields().any(is_unlogged) {
            true => Err(malformed(
                "the delete may lack its row's values for the columns of the table's key that the \
                 record's has not; delete that row, and have Debezium send its envelope",
            )),
            false => Ok(true),
        }
    }

    /// Whether a record's key has all of the table's, as it has not in a table of history.
    pub(super) fn has_tables_key(&self, record: &Record<'a>) -> bool {
        let (Some(key), Kind::Keyed { primary_key }) = (record.key, &self.table.kind) else {
            return false;
        };
        let named = self.fields_in_key(key);
        let mut fields = self.fields.iter().zip(&self.places.columns);
        primary_key.iter().all(|at| named.iter().any(|it| it.0 == *at))
            || fields
                .any(|(it, at)| at.as_slice() == &primary_key[..] && self.syntax.is_key(key, it.1))
    }

    /// The columns that a record's key has, each with the index of its field in the row.
    fn fields_in_key(&self, key: &'a [u8]) -> Vec<(usize, usize)> {
        let (mut own, fields) = (Vec::new(), self.fields.iter());
        let named = if self.syntax.open_key(key, &mut own) {
            let is_alike = |one: &str, other: &str| Difference::between(one, other).is_some();
            fields.positions(|it| own.iter().any(|own| is_alike(&own.0, &it.0))).collect_vec()
        } else if let Some(printed) = self.fields_in_printed_key(key) {
            printed
        } else {
            // A key of one value has no name, and other fields may equal it by chance.
            Vec::from_iter(fields.positions(|it| self.syntax.is_key(key, it.1)).exactly_one().ok())
        };
        named.into_iter().filter_map(|at| Some((self.places.columns[at]?, at))).collect()
    }

    /// The indexes of the row's fields in a key like `Struct{site=a,id=1}`, from Kafka Connect's
    /// `StringConverter`. That escapes nothing, so only the row tells which commas are a text's own.
    fn fields_in_printed_key(&self, key: &[u8]) -> Option<Vec<usize>> {
        let inner = str::from_utf8(key).ok()?.strip_prefix("Struct{")?.strip_suffix('}')?;
        let (mut pieces, mut found) = (inner.split(','), Vec::new());
        while let Some(piece) = pieces.next() {
            let (name, _) = piece.split_once('=')?;
            let at = self.fields.iter().position(|it| it.0 == name)?;
            for _ in self.syntax.string(self.fields[at].1).unwrap_or_default().matches(',') {
                pieces.next()?;
            }
            found.push(at);
        }
        Some(found)
    }

    fn values_of(&self, named: &[(usize, usize)]) -> Result<OriginKey> {
        let read = |&(place, field): &(usize, usize)| {
            let ((name, value), design) = (&self.fields[field], &self.table.design);
            let of = self.table.columns[place].data_type;
            let mut reader = ColumnReader::new(of, self.reading.zone);
            let sent = self.syntax.sent(name, *value, place);
            sent.and_then(|it| it.push((&mut reader, of), self.reading, &mut BytesMut::new()))
                .map_err(|error| in_column(&self.table.columns[place], error))?;
            Ok(match design.digits.get(&design.id_at(place)) {
                Some(digits) => (place, round_times(&reader.finish(), *digits)?),
                None => (place, reader.finish()),
            })
        };
        named.iter().map(read).collect()
    }
}

/// As [`Reading::position_of_update`].
pub(super) fn position<'a>(mut syntax: impl Syntax<'a>, record: &Record<'a>) -> Option<i64> {
    let mut fields = Vec::new();
    let get = |all: &Fields<_>, name| all.iter().find(|it| it.0 == name).map(|it| it.1);
    syntax.open(record, &mut fields).ok()?;
    let is_update = syntax.string(get(&fields, "op")?)? == "u";
    (is_update && syntax.enter(get(&fields, "source")?, &mut fields)).then_some(())?;
    syntax.integer(get(&fields, "lsn")?)
}

impl<'a> Record<'a> {
    /// The values of the row before it, or none if there is no such row.
    fn earlier(&self) -> Result<&'a [Option<ArrayRef>]> {
        match self.aspect {
            Aspect::Over(earlier) => Ok(earlier),
            _ => Err(needs_earlier_row()),
        }
    }

    /// The value that a column keeps, since the event has Debezium's placeholder for it.
    pub(super) fn kept(&self, place: usize) -> Result<ArrayRef> {
        self.earlier()?.get(place).cloned().flatten().ok_or_else(lacks_long_value)
    }

    /// For most arrays Debezium has no placeholder, and sends NULL if one that PostgreSQL has moved
    /// out of its row has not changed. That takes a row which is too long without its longer values.
    /// `fields` has the lengths of all that were sent. The table need not have the origin's columns, or their types.
    pub(super) fn check_null_is_meant(
        &self,
        (column, place): (&Column, usize),
        fields: impl Iterator<Item = usize>,
    ) -> Result<()> {
        let earlier = self.earlier()?.get(place).and_then(Option::as_ref);
        let Some(earlier) = earlier.filter(|it| it.is_valid(0)) else { return Ok(()) };
        let texts =
            || earlier.as_string_opt::<i32>().cloned().unwrap_or_else(|| json::texts(earlier));
        let elements = match earlier.as_list_opt::<i32>() {
            Some(list) => list.value(0).len(),
            None => match texts().value(0) {
                array if array.starts_with('[') => array.split(',').count(),
                _ => return Ok(()),
            },
        };
        let bytes = columns_bytes(std::slice::from_ref(earlier)).max(elements * size_of::<f64>());
        let own = HEADER_BYTES + bytes;
        // A long field may be an array, with a number for every byte or two.
        let most = |sent: usize| if sent > SCALAR_BYTES { 8 * sent } else { sent.max(8) };
        if own + fields.map(|sent| most(sent).min(own)).sum::<usize>() < INLINE_BYTES {
            return Ok(());
        }
        Err(malformed(format_args!(
            "the event has NULL for the long array in {}, as Debezium also sends if that has not \
             changed; give its table REPLICA IDENTITY FULL",
            column.name
        )))
    }
}

/// Why an event gives no rows by itself: it may lack a long value, or change its row's key.
pub fn needs_earlier_row() -> Error {
    malformed("the event can be applied only to the row before it")
}

/// Why an event with Debezium's placeholder gives no rows if the table lacks its row.
pub fn lacks_long_value() -> Error {
    malformed(
        "the event lacks a long value, and no row has it; give its table REPLICA IDENTITY FULL",
    )
}

/// Why an event gives no rows if the table's key is not its origin's, and may have changed.
pub fn lacks_old_key() -> Error {
    malformed(
        "the table's key has columns that the record's lacks, and the row with the record's key \
         has other values for those than the event. Delete that row if the origin no longer has \
         it, and give the origin REPLICA IDENTITY FULL",
    )
}

/// Why the event that its origin was truncated gives no rows.
pub fn truncation() -> Error {
    Error::unsupported("a change event for TRUNCATE")
}
