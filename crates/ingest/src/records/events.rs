//! Debezium's change events. A source declares what they are like, and each is checked against that.
//!
//! - Each value has a schema: its record's, or the source's.
//! - An update or delete tells its row's old key: it has the whole old row, or the table's key is a
//!   part of its origin's, which no update changes.
//!
//! What is left open is a long value that an update has not changed, for which the row is read back.

use arrow::array::AsArray;
use tidemark_sql::batch::columns_bytes;
use tidemark_sql::value::json;

use super::named::{Fields, Rows, Syntax};
use super::places::Places;
use super::*;

/// The codes of records that are not as their source has declared. `ACCEPT` covers one code at a time.
pub const NOT_PLAIN: Code = Code(*b"55K07");
pub const UNTYPED: Code = Code(*b"55K08");
pub const UNIDENTIFIED: Code = Code(*b"55K09");

/// PostgreSQL moves a row's longest values out of it until the rest has about so much.
const INLINE_BYTES: usize = 2000;
/// What an array takes there besides its elements.
const HEADER_BYTES: usize = 24;
/// No time, number or UUID is sent as more.
const SCALAR_BYTES: usize = 40;

/// What each of a topic's records is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Envelope {
    /// A row, or a tombstone.
    None,
    /// The same. But a keyed table takes none that would mean something else as a flattened event.
    Unstated,
    /// A change event.
    Debezium,
    /// A change event after Debezium's `ExtractNewRecordState`.
    Flattened,
}

/// What a source has declared of the table that its change events come from.
#[derive(Default)]
pub struct Origin {
    /// The columns of its key. By default each record's key must name them.
    pub key: Option<Vec<String>>,
    /// Whether its replica identity is `FULL`.
    pub logs_whole_rows: bool,
    /// Kafka Connect's schema for the events that have none.
    pub schema: Option<String>,
}

impl Origin {
    /// Whether its key is declared, and has all columns of the table's.
    fn has_key_of(&self, table: &Relation) -> bool {
        let fields = Vec::from_iter(self.key.iter().flatten().map(|it| (it.into(), ())));
        Places::new(table, false).have_key(&fields)
    }
}

impl Reading {
    /// Whether the records are change events, in either form.
    pub fn is_debezium(&self) -> bool {
        matches!(self.envelope, Envelope::Debezium | Envelope::Flattened)
    }

    /// Whether the records may be flattened events, though they are read as plain rows.
    pub(super) fn is_in_doubt(&self, table: &Relation) -> bool {
        self.envelope == Envelope::Unstated && !table.is_stream()
    }

    fn has_old_rows(&self) -> bool {
        self.envelope == Envelope::Debezium && self.origin.logs_whole_rows
    }

    /// Whether the keys of records that have values are read.
    pub fn checks_keys(&self) -> bool {
        self.is_debezium() && self.origin.key.is_none() && !self.has_old_rows()
    }

    pub(super) fn check_origin(&self, table: &Relation) -> Result<()> {
        let refuse = |message| Err(Code::INVALID_PARAMETER.error(message));
        if self.is_debezium() && table.is_stream() {
            return refuse(format!("change events need a primary key on \"{}\"", table.name));
        }
        let is_open = self.origin.key.is_some() && !self.origin.has_key_of(table);
        if !is_open || self.has_old_rows() {
            return Ok(());
        }
        refuse(format!(
            "the primary key of \"{}\" has a column that origin_key lacks, which needs envelope = \
             'debezium' and replica_identity = 'full'",
            table.name
        ))
    }
}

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
        let has_old = before.is_some_and(|it| op == Op::Remove || self.syntax.enter(it, &mut old));
        let is_whole = has_old && self.reading.has_old_rows();
        if matches!(&*kind, "u" | "d") && !is_whole {
            self.check_identified(record)?;
        }
        let changes_key = |((name, value), place): (&(_, _), &Option<usize>)| {
            place.is_some_and(|it| is_needed(self.table, Op::Remove, it))
                && old.iter().any(|it| it.0 == *name && it.1 != *value)
        };
        if record.aspect == Aspect::Plain
            && self.fields.iter().zip(&self.places.columns).any(changes_key)
        {
            return Err(needs_earlier_row());
        }
        Ok((op, kind == "u" && !has_old))
    }

    /// As [`Self::enter_event`]. Any such record may be an update.
    pub(super) fn enter_flattened(&mut self, record: &Record<'a>) -> Result<(Op, bool)> {
        self.check_identified(record)?;
        self.places.find(&self.fields)?;
        let removes = record.aspect == Aspect::KeyIn("after") || self.is_rewritten_delete();
        Ok((if removes { Op::Remove } else { Op::Insert }, !self.reading.origin.logs_whole_rows))
    }

    /// Fails unless the table's key is known to be a part of its origin's.
    fn check_identified(&mut self, record: &Record<'a>) -> Result<()> {
        let Reading { origin, .. } = self.reading;
        let mut named = Vec::new();
        let is_identified = match origin.key {
            // Without old rows, `check_origin` has made sure of it.
            Some(_) => !self.reading.has_old_rows() || origin.has_key_of(self.table),
            None => {
                record.key.is_some_and(|it| self.syntax.open_key(it, &mut named))
                    && self.key_places.have_key(&named)
            }
        };
        if is_identified {
            return Ok(());
        }
        Err(UNIDENTIFIED.error(match self.reading.envelope {
            _ if self.reading.has_old_rows() => {
                "the update lacks its old row, though replica_identity is 'full'; give its table \
                 REPLICA IDENTITY FULL"
            }
            Envelope::Debezium => {
                "the record's key does not name all columns of the table's. If the origin's key has \
                 those, list it in the source's origin_key. Otherwise the origin needs REPLICA \
                 IDENTITY FULL: set replica_identity = 'full' only if it had that for this event"
            }
            _ => {
                "the record's key does not name all columns of the table's. If the origin's key has \
                 those, list it in the source's origin_key. Otherwise have Debezium send its envelope"
            }
        }))
    }

    /// Whether a flattened event is a delete in the form of a row, which no column can mark as one.
    pub(super) fn is_rewritten_delete(&self) -> bool {
        let mut fields = self.fields.iter().zip(&self.places.columns);
        self.fields.iter().any(|it| it.0 == "__deleted" && self.syntax.is_true(it.1))
            && !fields.any(|(it, at)| at.is_some() && matches!(&*it.0, "__deleted" | "__op"))
    }
}

/// Why a record gives no plain row, if it has something that Debezium means otherwise.
pub(super) fn not_plain(what: &str) -> Error {
    NOT_PLAIN.error(format!(
        "it has {what}; give the source envelope = 'flattened' if Debezium has sent it, and \
         otherwise envelope = 'none'"
    ))
}

pub(super) fn local_key() -> Error {
    NOT_PLAIN.error(
        "its key has a number for a local time, which a tombstone without a schema would give as \
         UTC; give the source envelope = 'flattened'",
    )
}

pub(super) fn untyped(is_key: bool) -> Error {
    let part = if is_key { "key" } else { "value" };
    UNTYPED.error(format!(
        "no schema gives its type; give Kafka Connect the JsonConverter as {part}.converter, with \
         schemas.enable=true, and put a new event's schema into the source's option schema"
    ))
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

/// Why the event that its origin was truncated gives no rows.
pub fn truncation() -> Error {
    Error::unsupported("a change event for TRUNCATE")
}
