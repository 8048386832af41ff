//! Each type in each format, under each spelling of its field and after each `ALTER`.
//!
//! Debezium's forms are those that its connector 3.2.0 for PostgreSQL sent.

use bytes::BytesMut;
use itertools::{Itertools, iproduct};
use serde_json::Value;
use tidemark_catalog::ColumnType::*;
use tidemark_catalog::{Alteration, Element};
use tidemark_sql::value::{ColumnWriter, Format::Text as AsText};

use super::*;

fn long(value: i64) -> Vec<u8> {
    let bits = (value << 1 ^ value >> 63) as u64;
    let parts = std::iter::successors(Some(bits), |it| Some(it >> 7).filter(|it| *it > 0));
    parts.map(|it| if it < 0x80 { it as u8 } else { it as u8 | 0x80 }).collect()
}

fn counted(bytes: &[u8]) -> Vec<u8> {
    [&long(bytes.len() as i64), bytes].concat()
}

fn record(name: &str, fields: &[(&str, Value)]) -> Value {
    let fields = fields.iter().map(|(name, of)| json!({"name": name, "type": of}));
    json!({"type": "record", "name": name, "fields": fields.collect_vec()})
}

/// A value with its type: in Kafka Connect's JSON if it has such a form, and in Avro.
#[derive(Clone)]
struct Forms(Option<(Value, Value)>, (Value, Vec<u8>));

fn avro(of: Value, bytes: &[u8]) -> Forms {
    Forms(None, (of, bytes.into()))
}

fn time(name: &str, count: i64) -> Forms {
    let name = format!("io.debezium.time.{name}");
    let of = json!({"type": "long", "connect.name": name});
    Forms(Some((json!({"name": name}), count.into())), (of, long(count)))
}

fn logical(name: &str, count: i64) -> Forms {
    avro(json!({"type": "long", "logicalType": name}), &long(count))
}

fn decimal(unscaled: i16, scale: i32) -> Forms {
    use base64::prelude::*;
    let (name, bytes) = ("org.apache.kafka.connect.data.Decimal", unscaled.to_be_bytes());
    let connects = json!({"name": name, "parameters": {"scale": scale.to_string()}});
    let of = json!({"type": "bytes", "logicalType": "decimal", "precision": 78, "scale": scale});
    Forms(Some((connects, BASE64_STANDARD.encode(bytes).into())), (of, counted(&bytes)))
}

fn document(text: &str) -> Forms {
    let name = "io.debezium.data.Json";
    let of = json!({"type": "string", "connect.name": name});
    Forms(Some((json!({"name": name}), text.into())), (of, counted(text.as_bytes())))
}

fn zoneless(name: &str, text: &str) -> Forms {
    let name = format!("io.debezium.time.{name}");
    let of = json!({"type": "string", "connect.name": name});
    Forms(Some((json!({"name": name}), text.into())), (of, counted(text.as_bytes())))
}

fn array(Forms(connects, (of, bytes)): Forms) -> Forms {
    let array = |of| json!({"type": "array", "items": of});
    let connects = connects.map(|(of, value)| (array(of), json!([value])));
    Forms(connects, (array(of), [&[2], &bytes[..], &[0]].concat()))
}

/// Each with a type, and its text there in Oslo.
fn scalars() -> Vec<(Forms, ColumnType, &'static str)> {
    const LATE: i64 = 1_798_846_200_000_000;
    let real = |it: f32| avro(json!("float"), &it.to_le_bytes());
    vec![
        (time("Date", 20819), Date, "2027-01-01"),
        (time("Date", 20819), TimestampTz, "2027-01-01 00:00:00+01"),
        (time("Date", -735_160), Date, "0044-03-15 BC"),
        (time("Date", -622_191_234), Date, "infinity"),
        (time("Date", -2_147_472_692), Date, "infinity"),
        (time("Date", -625_821_272), Date, "-infinity"),
        (time("Date", -2_147_472_691), Date, "-infinity"),
        (time("Time", 52_200_123), Time, "14:30:00.123"),
        (time("MicroTime", 86_400_000_000), Time, "24:00:00"),
        (time("NanoTime", 999_999_600), Time, "00:00:01"),
        (time("MicroDuration", 86_405_500_000), Interval, "24:00:05.5"),
        (time("MicroDuration", -1_000_000), Interval, "-00:00:01"),
        (time("Timestamp", LATE / 1000), Timestamp, "2027-01-01 23:30:00"),
        (time("Timestamp", -63_517_824_000_000), Timestamp, "0044-03-15 00:00:00 BC"),
        (time("Timestamp", 9_223_372_036_825_200), Timestamp, "infinity"),
        (time("MicroTimestamp", LATE), TimestampTz, "2027-01-01 23:30:00+01"),
        (time("MicroTimestamp", LATE), Date, "2027-01-01"),
        (time("MicroTimestamp", -9_223_372_036_832_400_000), Timestamp, "-infinity"),
        (time("NanoTimestamp", LATE * 1000 + 600), Timestamp, "2027-01-01 23:30:00.000001"),
        (logical("timestamp-micros", LATE), TimestampTz, "2027-01-02 00:30:00+01"),
        (logical("timestamp-micros", LATE), Timestamp, "2027-01-01 23:30:00"),
        (logical("local-timestamp-micros", LATE), TimestampTz, "2027-01-01 23:30:00+01"),
        (decimal(1234, 2), Text, "12.34"),
        (decimal(1200, 2), Int, "12"),
        (decimal(1234, 0), BigInt, "1234"),
        (decimal(-5, 3), AnyNumeric, "-0.005"),
        (decimal(123, -2), AnyNumeric, "12300"),
        (decimal(1234, 2), Jsonb, "12.34"),
        (document(r#"{"a":1}"#), Jsonb, r#"{"a": 1}"#),
        (document("null"), Jsonb, "null"),
        (document(r#""a\"\\""#), Jsonb, r#""a\"\\""#),
        (zoneless("IsoTimestamp", "2027-01-01T23:30:00Z"), TimestampTz, "2027-01-01 23:30:00+01"),
        (zoneless("IsoDate", "2027-01-01Z"), Date, "2027-01-01"),
        (zoneless("IsoTime", "23:30:00Z"), Time, "23:30:00"),
        (real(123_456_792.0), Double, "123456792"),
        (real(123_456_792.0), BigInt, "123456792"),
        (real(0.1), Double, "0.1"),
        (real(f32::NAN), Real, "NaN"),
        (
            avro(json!("double"), &(LATE as f64 / 1e3).to_le_bytes()),
            Timestamp,
            "2027-01-01 23:30:00",
        ),
        (avro(json!("boolean"), &[1]), Jsonb, "true"),
        (avro(json!(["null", "int", "string"]), b"\x04\x027"), Int, "7"),
        (avro(record("I", &[("a", json!("null"))]), &[]), Jsonb, r#"{"a": null}"#),
        (avro(record("I", &[]), &[]), Jsonb, "{}"),
        (
            avro(record("I", &[("i", json!(["null", "I"]))]), &[2, 0]),
            Jsonb,
            r#"{"i": {"i": null}}"#,
        ),
        (
            avro(json!({"type": "map", "values": "int"}), b"\x01\x06\x02a\x02\0"),
            Jsonb,
            r#"{"a": 1}"#,
        ),
        (
            avro(
                json!({"type": "fixed", "name": "U", "size": 16, "logicalType": "uuid"}),
                &[17; 16],
            ),
            Uuid,
            "11111111-1111-1111-1111-111111111111",
        ),
        (
            avro(
                json!({"type": "fixed", "name": "D", "size": 12, "logicalType": "duration"}),
                [1u32, 2, 3004].map(u32::to_le_bytes).as_flattened(),
            ),
            Interval,
            "1 mon 2 days 00:00:03.004",
        ),
    ]
}

fn oslo() -> Zone {
    Zone::parse("Europe/Oslo").unwrap()
}

fn text_of(array: &ArrayRef) -> String {
    let mut text = BytesMut::new();
    if array.is_valid(0) {
        ColumnWriter::new(array, AsText, oslo()).unwrap().put(0, &mut text).unwrap();
    }
    utf8(&text).unwrap().into()
}

/// The texts of a record's row, by the ids of their columns.
fn row_of(
    table: &Relation,
    how: (&Reading, &AvroSchemas),
    bytes: &[u8],
) -> Result<Vec<(usize, String)>> {
    let target = (&Arc::new(table.clone()), &Writer::new(Default::default(), oslo(), ""));
    let mut decoded = how.0.decode(target, how.1, &[value(bytes)], usize::MAX)?;
    decoded.rejects.pop().map_or(Ok(()), |it| Err(it.1))?;
    let text = |at| (table.design.id_at(at), text_of(decoded.runs[0].1.column(at)));
    Ok(table.visible().into_iter().map(text).filter(|it| !it.1.is_empty()).collect())
}

fn json_row(table: &Relation, record: &Value) -> Result<Vec<(usize, String)>> {
    row_of(
        table,
        (&Reading::new(Format::Json), &AvroSchemas::default()),
        record.to_string().as_bytes(),
    )
}

/// The event that creates a row, with a schema that names no type.
fn created(row: Value) -> String {
    json!({"schema": {}, "payload": {"op": "c", "after": row}}).to_string()
}

fn stream(names: &[&str], of: ColumnType) -> Relation {
    let columns = names.iter().map(|it| Column::new(*it, of, true));
    Relation::new("t", columns.collect(), Kind::Stream { shard_by: None })
}

/// The value as a field beside an `id`, in each format.
fn encodings(forms: &Forms, name: &str, is_event: bool) -> Vec<(Format, AvroSchemas, Vec<u8>)> {
    let Forms(connects, (of, bytes)) = forms.clone();
    let mut schema = record("Row", &[("id", json!("int")), (name, of)]);
    let mut bytes = [&b"\0\0\0\0\x01\x02"[..], &bytes].concat();
    if is_event {
        schema = record("Event", &[("after", schema), ("op", json!("string"))]);
        bytes.extend(b"\x02c");
    }
    let in_json = connects.map(|(mut of, value)| {
        of["field"] = name.into();
        let mut schema = json!({"type": "struct", "field": "after", "fields": [of]});
        let mut payload = json!({"id": 1, name: value});
        if is_event {
            (schema, payload) = (json!({"fields": [schema]}), json!({"op": "c", "after": payload}));
        }
        let record = json!({"schema": schema, "payload": payload});
        (Format::Json, AvroSchemas::default(), record.to_string().into_bytes())
    });
    in_json.into_iter().chain([(Format::Avro, schemas_of([schema]), bytes)]).collect()
}

#[test]
fn a_value_is_what_copy_gives_for_its_text_however_it_comes() {
    use Alteration::*;
    let scalars = scalars().into_iter().map(|(forms, of, text)| (forms, of, text.to_owned()));
    let arrays = scalars.clone().map(|(forms, of, text)| {
        (array(forms), Array(Element::of(of).unwrap()), format!("{{{}}}", Value::from(text)))
    });
    let mut wrong = Vec::new();
    for (forms, of, text) in scalars.chain(arrays) {
        let mut copied = ColumnReader::new(of, oslo());
        copied.push_text(text.as_bytes()).unwrap();
        let expected = Ok(vec![(0, "1".into()), (1, text_of(&copied.finish()))]);
        let alters = [
            vec![],
            vec![RenameColumn(1, "payload".into()), RenameColumn(1, "other".into())],
            vec![SetRequired(1, false), RenameColumn(2, "other".into())],
            vec![AddColumn(Column::new("_pay_load", of, true), None)],
        ];
        for (name, is_debezium, steps) in iproduct!(["pay_load", "PayLoad"], [false, true], alters)
        {
            let columns = vec![Column::new("id", Int, false), Column::new("pay_load", of, false)];
            let table = Relation::new("t", columns, Kind::Keyed { primary_key: vec![0] });
            let table = steps.into_iter().fold(table, |table, it| table.altered(it).unwrap());
            for (format, schemas, bytes) in encodings(&forms, name, is_debezium) {
                let (zone, time_unit) = (oslo(), Some(TimeUnit::Millisecond));
                let reading = if is_debezium { debezium(format) } else { Reading::new(format) };
                let reading = Reading { zone, time_unit, ..reading };
                let found = row_of(&table, (&reading, &schemas), &bytes);
                wrong.extend((found != expected).then(|| format!("{text} as {of}: {found:?}")));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.iter().unique().join("\n"));
}

#[test]
fn no_alter_that_is_allowed_takes_a_field_from_its_column() {
    const NAMES: [&str; 5] = ["meter_id", "meterid", "_meter_id", "kwh", "net"];
    fn walk(table: &Relation, record: &Value, depth: u32) -> usize {
        let (before, mut count) = (json_row(table, record).unwrap(), 0);
        let renames =
            iproduct!(table.visible(), NAMES).map(|it| Alteration::RenameColumn(it.0, it.1.into()));
        let adds = NAMES.map(|it| Alteration::AddColumn(Column::new(it, Int, true), None));
        let drops = table.visible().into_iter().skip(1).map(Alteration::DropColumn);
        for step in renames.skip(NAMES.len()).chain(adds).chain(drops) {
            let altered = table.altered(step.clone());
            let Ok(new) = altered.and_then(|it| check_fields_stay(table, &it).map(|()| it)) else {
                continue;
            };
            let what = || format!("{step:?} of {:?} for {record}", (&table.columns, &table.design));
            let after = json_row(&new, record).unwrap_or_else(|it| panic!("{it}: {}", what()));
            // Neither a column that was added for a field counts, nor one that took a spare field's name.
            if after.iter().any(|new| before.iter().all(|old| old.1 != new.1)) {
                assert!(!matches!(step, Alteration::DropColumn(_)), "{}", what());
                continue;
            }
            let is_own = |it: &&(usize, String)| {
                it.0 < 3
                    && new.visible().contains(&it.0)
                    && !before.iter().chain(&after).any(|other| other.0 >= 3 && other.1 == it.1)
            };
            assert!(before.iter().filter(is_own).eq(after.iter().filter(is_own)), "{}", what());
            count += 1 + if depth > 1 { walk(&new, record, depth - 1) } else { 0 };
        }
        count
    }
    for (one, other) in [("kwh", "net"), ("meter_id", "kwh"), ("meter_id", "_meter_id")] {
        for spell in [str::to_owned, |it: &str| it.replace("_id", "Id").to_uppercase()] {
            let record = json!({"n": 0, spell(one): 1, spell(other): 2});
            assert!(walk(&stream(&["n", one, other], Int), &record, 3) > 100);
        }
    }
}

#[test]
fn a_field_fills_the_closest_column_or_is_refused() {
    let whole = json!({"schema": {"type": "struct"}, "payload": {"id": 1}});
    for (columns, record, expected) in [
        (&["id", "_id"][..], json!({"ID": 1, "_Id": 2}), "1 2"),
        (&["timestamp"], json!({"@timestamp": 1}), "1"),
        (&["pm10", "pm2_5"], json!({"PM1.0": 1, "PM2.5": 2, "PM10": 3}), "3 2"),
        (&["id", "A+"], json!({"id": 1, "A-": 2}), "1"),
        (&["A- kWh", "A+ kWh"], json!({"a+_kwh": 1, "a-_kwh": 2}), "2 1"),
        (&["a_kwh"], json!({"A+ kWh": 1}), "1"),
        (&["pm10"], json!({"PM1.0": 1}), "42702"),
        (&["a_b", "ab"], json!({"aB": 1}), "42702"),
        (&["a_b", "ab"], json!({"aB": 1, "ab": 2, "a_b": 3}), "3 2"),
        (&["id", "payload"], json!({"schema": null, "payload": {"id": 1, "payload": 2}}), "1 2"),
        (&["id", "payload"], whole, r#"{"id":1}"#),
        (&["id", "payload"], json!({"schema": "v1", "payload": {"id": 1}}), r#"{"id":1}"#),
    ] {
        let found = json_row(&stream(columns, Text), &record);
        let found = found
            .map_or_else(|it| it.code.as_str().into(), |it| it.iter().map(|it| &it.1).join(" "));
        assert_eq!(found, expected, "{record}");
    }
}

#[test]
fn avro_resolves_a_name_in_its_namespace_and_refuses_what_no_schema_allows() {
    let place = |name: &str, [one, other]: [&str; 2]| {
        (name.to_owned(), record(name, &[(one, json!("int")), (other, json!("int"))]))
    };
    let unit = json!(["null", {"type": "enum", "name": "Unit", "symbols": ["KW"]}]);
    let file = ("c.avsc".to_owned(), record("c.Reading", &[("unit", unit)]));
    let references = [place("a.Pos", ["lat", "lon"]), place("b.Pos", ["lon", "lat"]), file];
    let (endless, deep) = ([long(1 << 60), vec![0]].concat(), [2; 10_000]);
    for (of, bytes, expected) in [
        (json!("Pos"), &[2, 4][..], Ok(r#"{"lon":1,"lat":2}"#)),
        (json!("a.Pos"), &[2, 4], Ok(r#"{"lat":1,"lon":2}"#)),
        (json!("c.Unit"), &[0], Ok("KW")),
        (json!("c.Reading"), &[2, 0], Ok(r#"{"unit":"KW"}"#)),
        (json!("Other"), &[2], Err(Code::DATA_EXCEPTION)),
        (json!(["null", "int"]), &[14, 10], Err(Code::DATA_EXCEPTION)),
        (json!("boolean"), &[7], Err(Code::DATA_EXCEPTION)),
        (json!("string"), &[1], Err(Code::DATA_EXCEPTION)),
        (json!("long"), &[255; 11], Err(Code::DATA_EXCEPTION)),
        (json!({"type": "array", "items": "null"}), &endless, Err(Code::LIMIT_EXCEEDED)),
        (json!(["null", "R"]), &deep, Err(Code::LIMIT_EXCEEDED)),
    ] {
        let (mut schemas, reading) = (AvroSchemas::default(), Reading::new(Format::Avro));
        schemas.add((1, &record("b.R", &[("v", of.clone())])), &references, &reading);
        let found =
            row_of(&stream(&["v"], Text), (&reading, &schemas), &[b"\0\0\0\0\x01", bytes].concat());
        assert_eq!(found.as_ref().map(|it| &*it[0].1).map_err(|it| it.code), expected, "{of}");
    }
}

#[test]
fn a_tombstones_key_may_be_one_value_of_any_type() {
    for (Forms(connects, (schema, bytes)), of, text) in
        scalars().into_iter().filter(|it| it.1 != Jsonb)
    {
        let columns = vec![Column::new("id", of, false), Column::new("payload", Text, true)];
        let table = Arc::new(Relation::new("t", columns, Kind::Keyed { primary_key: vec![0] }));
        let (schemas, writer) = (schemas_of([schema]), Writer::new(Default::default(), oslo(), ""));
        let in_json = connects
            .map(|it| (Format::Json, json!({"schema": it.0, "payload": it.1}).to_string().into()));
        for (format, key) in
            in_json.into_iter().chain([(Format::Avro, [b"\0\0\0\0\x01", &bytes[..]].concat())])
        {
            let reading = Reading {
                zone: oslo(),
                time_unit: Some(TimeUnit::Millisecond),
                envelope: Envelope::Flattened,
                ..Reading::new(format)
            };
            let tombstone = [Record::new(Some(&key), None)];
            let decoded =
                reading.decode((&table, &writer), &schemas, &tombstone, usize::MAX).unwrap();
            let removed = decoded.runs.iter().map(|it| (it.0, text_of(it.1.column(0))));
            assert_eq!(removed.collect_vec(), [(Op::Remove, text.into())], "{:?}", decoded.rejects);
        }
    }
}

#[test]
fn a_source_of_format_4_reads_the_values_that_it_did() {
    for (forms, of, expected) in [
        (time("MicroTime", 5), Text, ["5", "5"]),
        (time("MicroTimestamp", 0), TimestampTz, ["1970-01-01 01:00:00+01"; 2]),
        (time("Date", 1), TimestampTz, ["1970-01-02 01:00:00+01", "1970-01-02 00:00:00+01"]),
        (
            array(time("MicroTimestamp", 0)),
            Array(Element::TimestampTz),
            [r#"{"1970-01-01 01:00:00+01"}"#; 2],
        ),
        (time("Date", 1), Text, ["1", "1970-01-02"]),
        (decimal(-5, 2), Text, ["-5e-2", "-0.05"]),
    ] {
        let found = encodings(&forms, "v", false).into_iter().map(|(format, schemas, bytes)| {
            let reading = Reading { is_strict: false, zone: oslo(), ..Reading::new(format) };
            row_of(&stream(&["v"], of), (&reading, &schemas), &bytes).unwrap().remove(0).1
        });
        assert_eq!(found.collect_vec(), expected);
    }
}

#[test]
fn a_source_of_format_4_reads_avros_nested_and_finest_times_as_it_did() {
    let local = || time("MicroTimestamp", 0);
    let inside = |Forms(_, (of, bytes))| avro(record("I", &[("a", of)]), &bytes);
    for (forms, of, expected) in [
        (array(local()), Array(Element::TimestampTz), r#"{"1970-01-01 01:00:00+01"}"#),
        (inside(local()), Jsonb, r#"{"a": "1970-01-01T00:00:00Z"}"#),
        (inside(time("MicroTime", 5)), Jsonb, r#"{"a": 5}"#),
        (
            inside(logical("timestamp-nanos", 123_456_789)),
            Text,
            r#"{"a":"1970-01-01T00:00:00.123456789Z"}"#,
        ),
        (inside(logical("time-millis", 1_000_500)), Text, r#"{"a":"00:16:40.500"}"#),
        (array(logical("time-micros", 1_000_050)), Array(Element::Text), "{00:00:01.000050}"),
        (inside(avro(json!("double"), &1e-7f64.to_le_bytes())), Text, r#"{"a":1.0e-7}"#),
        (inside(avro(json!("double"), &0.25f64.to_le_bytes())), Text, r#"{"a":0.25}"#),
        (inside(avro(json!("float"), &1e-7f32.to_le_bytes())), Text, r#"{"a":1.0e-7}"#),
        (logical("timestamp-nanos", 120_000_500), Timestamp, "1970-01-01 00:00:00.12"),
        (time("NanoTimestamp", 120_000_500), TimestampTz, "1970-01-01 01:00:00.12+01"),
        (avro(json!("long"), &long(120_000_500)), Timestamp, "1970-01-01 00:00:00.12"),
    ] {
        let (format, schemas, bytes) = encodings(&forms, "v", false).pop().unwrap();
        let time_unit = Some(TimeUnit::Nanosecond);
        let reading = Reading { is_strict: false, zone: oslo(), time_unit, ..Reading::new(format) };
        assert_eq!(
            row_of(&stream(&["v"], of), (&reading, &schemas), &bytes).unwrap()[0].1,
            expected
        );
    }
}

#[test]
fn a_tombstone_gets_no_part_of_its_key_from_a_default() {
    let columns = vec![Column::new("id", Int, false), Column::new("site", Int, false)];
    let table = Relation::new("t", columns, Kind::Keyed { primary_key: vec![0, 1] });
    let table = Arc::new(table.altered(Alteration::SetDefault(1, Some("1".into()))).unwrap());
    let writer = Writer::new(Default::default(), oslo(), "");
    for (is_strict, envelope) in iproduct!([false, true], [Envelope::Unstated, Envelope::Debezium])
    {
        let reading = Reading { is_strict, envelope, ..Reading::new(Format::Json) };
        let tombstone = [Record::new(Some(br#"{"id":1}"#), None)];
        let decoded =
            reading.decode((&table, &writer), &AvroSchemas::default(), &tombstone, usize::MAX);
        assert_eq!(decoded.unwrap().runs.is_empty(), is_strict || reading.is_debezium());
    }
}

#[test]
fn a_renamed_field_is_seen_across_any_alter_and_no_other_change_is_taken_for_one() {
    use Alteration::*;
    let reading = debezium(Format::Json);
    let writer = Writer::new(Default::default(), oslo(), "");
    let alters = [
        None,
        Some(DropColumn(2)),
        Some(Widen(1, BigInt)),
        Some(Widen(2, BigInt)),
        Some(RenameColumn(1, "gross".into())),
        Some(AddColumn(Column::new("amps", Int, true), Some("1".into()))),
        Some(AddColumn(Column::new("note", Int, true), None)),
    ];
    let changes = [
        ("kwh meterNo note", false),
        ("meterNo note", false),
        ("kwh note", false),
        ("note", false),
        ("kwh meterNo note more", false),
        ("kwh meterNo more", false),
        ("energy meterNo note", true),
        ("energy note", true),
        // That column was dropped before all these.
        ("old meterNo note", true),
    ];
    for (width, one, other, (fields, is_renamed)) in iproduct!([0, 200], &alters, &alters, changes)
    {
        let others = (0..width).map(|n| format!("c{n}")).collect_vec();
        let names =
            ["id", "kwh", "meter_no", "old"].into_iter().chain(others.iter().map(|it| &**it));
        let columns = names.map(|it| Column::new(it, Int, it != "id")).collect();
        let before = Relation::new("t", columns, Kind::Keyed { primary_key: vec![0] });
        let before = before.altered(DropColumn(3)).unwrap();
        let steps = one.iter().chain(other).cloned();
        let after = steps.fold(before.clone(), |table, it| table.altered(it).unwrap_or(table));
        let mut habits = tidemark_catalog::Habits::default();
        let found = [(before, "kwh meterNo note"), (after, fields)].map(|(table, fields)| {
            let names = fields.split(' ').chain(["id"]).chain(others.iter().map(|it| &**it));
            let event = created(Value::from_iter(names.map(|it| (it, 1))));
            let target = (&Arc::new(table), &writer);
            let decoded =
                reading.decode(target, &AvroSchemas::default(), &[value(&event)], usize::MAX);
            habits.sees_renaming(&decoded.unwrap().shapes[0].1)
        });
        assert_eq!(found, [false, is_renamed], "{fields} after {one:?} and {other:?}");
    }
}

#[test]
fn avros_bytes_are_no_number_and_a_nested_uuid_is_one() {
    let sixteen = |of: &str| json!({"type": "fixed", "name": "U", "size": 16, "logicalType": of});
    let (uuid, fixed) = (avro(sixteen("uuid"), &[17; 16]), avro(sixteen(""), &[17; 16]));
    let (bytes, digits) = (avro(json!("bytes"), &counted(&[0x12, 0x34])), "1".repeat(32));
    let dashed = "11111111-1111-1111-1111-111111111111";
    let listed = |text: &str| Some(format!("{{{text}}}"));
    let document = |text: &str| Some(format!(r#"["{text}"]"#));
    let mut wrong = Vec::new();
    for (item, of, is_strict, expected) in [
        (&uuid, Jsonb, true, document(dashed)),
        (&uuid, Jsonb, false, document(&digits)),
        (&uuid, Array(Element::Text), true, listed(dashed)),
        (&fixed, Jsonb, true, document(&digits)),
        (&fixed, Array(Element::Uuid), true, listed(dashed)),
        (&bytes, Array(Element::Text), true, listed("1234")),
        (&fixed, Array(Element::Numeric), true, None),
        (&bytes, Array(Element::Numeric), true, None),
        (&bytes, Array(Element::Int), false, None),
        (&bytes, Array(Element::Time), true, None),
    ] {
        let (format, schemas, bytes) = encodings(&array(item.clone()), "v", false).pop().unwrap();
        let reading = Reading { is_strict, ..Reading::new(format) };
        let found = row_of(&stream(&["v"], of), (&reading, &schemas), &bytes);
        let found = found.ok().map(|mut it| it.remove(0).1);
        wrong.extend((found != expected).then(|| format!("{:?} as {of}: {found:?}", item.1)));
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn debeziums_years_are_those_of_iso_8601() {
    let reading = debezium(Format::Json);
    let mut wrong = Vec::new();
    for (sent, of, text) in [
        ("-0043-03-15T12:00:00.000000Z", TimestampTz, "0044-03-15 12:00Z BC"),
        ("0000-12-31T12:00:00Z", TimestampTz, "0001-12-31 12:00Z BC"),
        ("0001-01-01T12:00:00Z", TimestampTz, "0001-01-01 12:00Z"),
        ("+10000-01-01T12:00:00Z", TimestampTz, "10000-01-01 12:00Z"),
        ("-infinity", TimestampTz, "-infinity"),
        ("-0043-03-15", Date, "0044-03-15 BC"),
        ("0044-03-15 BC", Date, "0044-03-15 BC"),
        ("-0043-03-15", Text, "-0043-03-15"),
    ] {
        let listed = (json!([sent]), Array(Element::of(of).unwrap()), format!(r#"{{"{text}"}}"#));
        for (sent, of, text) in [(json!(sent), of, text.into()), listed] {
            let columns = vec![Column::new("id", Int, false), Column::new("v", of, true)];
            let table = Relation::new("t", columns, Kind::Keyed { primary_key: vec![0] });
            let event = created(json!({"id": 1, "v": sent}));
            let found = row_of(&table, (&reading, &AvroSchemas::default()), event.as_bytes());
            let mut copied = ColumnReader::new(of, oslo());
            copied.push_text(text.as_bytes()).unwrap();
            let expected = Ok(vec![(0, "1".into()), (1, text_of(&copied.finish()))]);
            wrong.extend((found != expected).then(|| format!("{sent}: {found:?}")));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

/// Whether an update to NULL has its row read back. `field` is how both kinds of schema declare `v`.
fn reads_back(table: Relation, field: Value) -> [bool; 2] {
    let row = record("Row", &[("id", json!("int")), ("v", field["avro"].clone())]);
    let schemas = schemas_of([record("Event", &[("after", row), ("op", json!("string"))])]);
    let in_avro = b"\0\0\0\0\x01\x02\0\x02u".to_vec();
    let schema = json!({"fields": [{"field": "after", "fields": [field]}]});
    let in_json = json!({"schema": schema, "payload": {"op": "u", "after": {"id": 1, "v": null}}});
    let target = (&Arc::new(table), &Writer::new(Default::default(), oslo(), ""));
    [(Format::Json, in_json.to_string().into_bytes()), (Format::Avro, in_avro)].map(
        |(format, bytes)| {
            let origin = Origin { key: Some(vec!["id".into()]), ..Origin::default() };
            let reading = Reading { origin, ..debezium(format) };
            let event = [Record::new(Some(b"1"), Some(&bytes))];
            let rejects = reading.decode(target, &schemas, &event, usize::MAX).unwrap().rejects;
            assert!(rejects.iter().all(|it| it.1 == needs_earlier_row()), "{rejects:?}");
            !rejects.is_empty()
        },
    )
}

#[test]
fn a_schema_tells_which_null_for_a_text_may_be_an_array() {
    for (name, of) in
        [("array", json!({"type": "array", "items": "double"})), ("string", json!("string"))]
    {
        let columns = vec![Column::new("id", Int, false), Column::new("v", Text, true)];
        let table = Relation::new("t", columns, Kind::Keyed { primary_key: vec![0] });
        let field = json!({"field": "v", "type": name, "avro": ["null", of]});
        assert_eq!(reads_back(table, field), [name == "array"; 2]);
    }
}
