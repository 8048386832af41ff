mod crossed;

use arrow::util::display::array_value_to_string;
use serde_json::json;
use tidemark_catalog::ColumnType;

use super::*;

fn table(kind: Kind) -> Arc<Relation> {
    let columns = vec![
        Column::new("meter_id", ColumnType::Int, false),
        Column::new("ts", ColumnType::TimestampTz, true),
        Column::new("kwh", ColumnType::Numeric { precision: 10, scale: 2 }, true),
        Column::new("note", ColumnType::Text, true),
    ];
    Arc::new(Relation::new("t", columns, kind))
}

fn debezium(format: Format) -> Reading {
    Reading { envelope: Envelope::Debezium, ..Reading::new(format) }
}

/// The same for records without keys.
fn debezium_by_meter(format: Format) -> Reading {
    let origin = Origin { key: Some(vec!["meter_id".into()]), ..Origin::default() };
    Reading { origin, ..debezium(format) }
}

fn schemas_of(all: impl IntoIterator<Item = serde_json::Value>) -> AvroSchemas {
    let mut schemas = AvroSchemas::default();
    (1..).zip(all).for_each(|(id, it)| schemas.add((id, &it), &[], &Reading::new(Format::Avro)));
    schemas
}

fn value(bytes: &(impl AsRef<[u8]> + ?Sized)) -> Record<'_> {
    Record::new(None, Some(bytes.as_ref()))
}

/// Checks each record's row or SQLSTATE, which must be the same among any of its neighbours.
fn check(reading: &Reading, schemas: &AvroSchemas, cases: &[(Record, &str)]) {
    let table = table(match reading.is_debezium() {
        true => Kind::Keyed { primary_key: vec![0] },
        false => Kind::Stream { shard_by: None },
    });
    for some in (1..=cases.len()).flat_map(|count| cases.windows(count)) {
        let (records, expected): (Vec<_>, Vec<_>) = some.iter().copied().unzip();
        let writer = Writer::new(Default::default(), reading.zone, "");
        let Decoded { runs, rejects, .. } =
            reading.decode((&table, &writer), schemas, &records, usize::MAX).unwrap();
        let mut found = Vec::new();
        for (op, rows) in runs {
            WriteBuilder::new().push(&table, op, &rows).unwrap();
            found.extend((0..rows.num_rows()).map(|row| {
                let texts = rows.columns().iter().map(|it| array_value_to_string(it, row).unwrap());
                let texts = Vec::from_iter(texts);
                if op == Op::Remove { format!("-{}", texts[0]) } else { texts.join("|") }
            }));
        }
        rejects.iter().for_each(|(at, error)| found.insert(*at, error.code.as_str().into()));
        assert_eq!(found, expected, "{rejects:?}");
    }
}

#[test]
fn json_is_read_as_copy_would_read_its_values() {
    let cases = [
        (
            r#"{"meter_id":1,"ts":"2027-01-08T12:00:00+01:00","kwh":1.999}"#,
            "1|2027-01-08T11:00:00Z|2.00|",
        ),
        (r#"{"meter_id":1.9}"#, "22P02"),
        (r#"{"note":"a\n\u00e9","MeterId":2.0,"other":[]}"#, "2|||a\né"),
        (r#"{"meter_id":1"#, "22P02"),
        ("2}", "22P02"),
        (r#"{"meter_id":1}{"meter_id":2}"#, "22P02"),
        ("\u{feff} {\"meter_id\":\"3\",\"note\":{\"a\": 1},\"kwh\":null}\r\n", "3|||{\"a\": 1}"),
        (r#"{"note":"no meter"}"#, "23502"),
        (r#"{"meter_id":1,"meter_id":2}"#, "42701"),
        (r#"{"_meter_id":"abc","meter_id":5}"#, "5|||"),
        (r#"{"note":"x","meter_id":1,"ts":1800000000}"#, "22007"),
        (r#"{"meter_id":1,"note":"\u0000"}"#, "22021"),
        ("\0\0\0\0\x07{\"meter_id\":4}", "4|||"),
        ("{}", "42703"),
        ("", "22P02"),
    ];
    let mut cases = Vec::from(cases.map(|(text, row)| (value(text), row)));
    cases.insert(3, (Record::new(Some(br#"{"meter_id":1}"#), None), "22000"));
    check(&Reading::new(Format::Json), &AvroSchemas::default(), &cases);

    let seconds = Reading { time_unit: Some(TimeUnit::Second), ..Reading::new(Format::Json) };
    let cases = [
        (value(r#"{"meter_id":1,"ts":1800000000.000001}"#), "1|2027-01-15T08:00:00.000001Z||"),
        (value(r#"{"meter_id":1,"ts":-1}"#), "1|1969-12-31T23:59:59Z||"),
        (value(r#"{"meter_id":1,"ts":1e999}"#), "22008"),
    ];
    check(&seconds, &AvroSchemas::default(), &cases);
}

#[test]
fn a_csv_record_is_exactly_one_row() {
    let format = vec![("format".into(), copy::Columns::Listed(vec!["csv".into()]))];
    let options = Arc::new(copy::Options::new(format, true).unwrap());
    let cases = [
        ("\u{feff}a,1\r\n", "1|||a"),
        ("\"open,2", "22P04"),
        ("\"x\ny\",3", "3|||x\ny"),
        ("a,4\nb,5\n", "22P04"),
        ("lost,x", "22P02"),
        ("\\.", "22P04"),
        ("a,", "23502"),
        (",6\n", "6|||"),
    ];
    let reading =
        Reading::new(Format::Csv { options, columns: vec!["note".into(), "meter_id".into()] });
    check(&reading, &AvroSchemas::default(), &cases.map(|(text, row)| (value(text), row)));
}

#[test]
fn change_events_keep_their_order_and_their_types() {
    let fields = json!([
        {"field": "ts", "type": "int64", "name": "io.debezium.time.MicroTimestamp"},
        {"field": "kwh", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"}},
    ]);
    let event = json!({"op": "u", "after": {"meter_id": 1, "ts": 1_000_000, "kwh": "1234"}});
    let typed =
        json!({"schema": {"fields": [{"field": "after", "fields": fields}]}, "payload": event});
    let (event, typed) = (event.to_string(), typed.to_string());
    let own = ["meter_id", "kwh", "note"].map(|name| json!({"field": name}));
    let schema = json!({"fields": [{"field": "after", "fields": own}]}).to_string();
    let cases = [
        (value(r#"{"op":"r","before":null,"after":{"meter_id":1,"kwh":2.5}}"#), "1||2.50|"),
        (value(&typed), "1|1970-01-01T00:00:01Z|-26588.24|"),
        (value(&event), "55K08"),
        (value(r#"{"op":"d","before":{"meter_id":1,"kwh":"?"},"after":null}"#), "-1"),
        (Record::new(Some(br#"{"meter_id":1}"#), None), "-1"),
        (Record::new(Some(b"17"), None), "-17"),
        (Record::new(Some(b"abc"), None), "22P02"),
        (value(r#"{"op":"d","before":null}"#), "22000"),
        (value(r#"{"op":"d","before":{"meter_id":null}}"#), "23502"),
        (value(r#"{"op":"t"}"#), "0A000"),
        (
            value(r#"{"op":"u","after":{"meter_id":1,"note":"__debezium_unavailable_value"}}"#),
            "22000",
        ),
        (value(r#"{"op":"c","after":{"meter_id":1}}"#), "1|||"),
    ];
    let mut reading = debezium_by_meter(Format::Json);
    reading.origin.schema = Some(schema);
    check(&reading, &AvroSchemas::default(), &cases);
}

#[test]
fn avro_follows_each_records_schema_and_never_joins_two() {
    let record = |name, fields| json!({"type": "record", "name": name, "fields": fields});
    let id = json!({"name": "meterId", "type": "long"});
    let decimal = json!({"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 3});
    let wide = json!([
        id,
        {"name": "ts", "type": {"type": "long", "connect.name": "io.debezium.time.Timestamp"}},
        {"name": "kwh", "type": ["null", decimal]},
        {"name": "note", "type": {"type": "array", "items": "int"}},
    ]);
    let narrow = record("Narrow", json!([id, {"name": "note", "type": "string"}]));
    let event = json!([
        {"name": "before", "type": ["null", narrow]},
        {"name": "after", "type": ["null", "Narrow"]},
        {"name": "op", "type": "string"},
    ]);
    let schemas = schemas_of([narrow, record("Wide", wide), record("Event", event)]);
    let cases = [
        (value(b"\0\0\0\0\x01\x02\x02a"), "1|||a"),
        (value(b"\0\0\0\0\x01\x02\x10a"), "22000"),
        (value(b"\0\0\0\0\x01\x04\x02b"), "2|||b"),
        (value(b"\0\0\0\0\x01\x04\x02b\0\0\0\0\x01"), "22000"),
        (value(b"\0\0\0\0\x01\x04\x02\xff"), "22000"),
        (value(b"\0\0\0\0\x01\x80\x80\x80\x80\x20\0"), "22003"),
        (
            value(b"\0\0\0\0\x02\x06\xd0\x0f\x02\x04\x07\xcf\x02\x0e\0"),
            "3|1970-01-01T00:00:01Z|2.00|[7]",
        ),
        (value(b"\0\0\0\0\x09\x02"), "22000"),
        (value("{}"), "22000"),
    ];
    check(&Reading::new(Format::Avro), &schemas, &cases);
    let events = [
        (value(b"\0\0\0\0\x03\0\x02\x02\x02a\x02c"), "1|||a"),
        (value(b"\0\0\0\0\x03\x02\x02\x02a\0\x02d"), "-1"),
        (value(b"\0\0\0\0\x03\0\0\x02u"), "22000"),
        (Record::new(Some(b"\0\0\0\0\x01\x04\0"), None), "-2"),
    ];
    check(&debezium_by_meter(Format::Avro), &schemas, &events);
}

#[test]
fn avro_keeps_unions_unscaled_decimals_and_nested_infinities() {
    let field = |name, of| json!({"name": name, "type": of});
    let record = |name, fields: &[_]| json!({"type": "record", "name": name, "fields": fields});
    let unscaled = record("D", &[field("scale", json!("int")), field("value", json!("bytes"))]);
    let wide = json!({"type": "bytes", "logicalType": "decimal", "precision": 60, "scale": 2});
    let fields = [
        field("meter_id", json!(["int", "string"])),
        field("kwh", json!(["null", unscaled, wide])),
        field("note", json!({"type": "array", "items": "float"})),
    ];
    let schemas = schemas_of([record("R", &fields)]);
    let cases = [
        (value(b"\0\0\0\0\x01\0\x02\0\0"), "1|||[]"),
        (value(b"\0\0\0\0\x01\x02\x022\x02\x02\x02\x0f\0"), "2||1.50|[]"),
        (value(b"\0\0\0\0\x01\x02\x02x\0\0"), "22P02"),
        (
            value(b"\0\0\0\0\x01\0\x06\x04\x02\xff\x04\0\0\x80\x3f\0\0\x80\x7f\0"),
            r#"3||-0.01|[1.0,"Infinity"]"#,
        ),
    ];
    check(&Reading::new(Format::Avro), &schemas, &cases);
}

#[test]
fn an_avro_update_that_lacks_a_value_or_changes_its_key_needs_the_earlier_row() {
    let mark = b"\x38__debezium_unavailable_value";
    let numbers = mark[1..].iter().flat_map(|it| [it << 1, 1]);
    let forms = [
        (json!("string"), mark.to_vec()),
        (json!("bytes"), mark.to_vec()),
        (json!({"type": "array", "items": "string"}), [&[2][..], mark, &[0]].concat()),
        (json!({"type": "array", "items": "bytes"}), [&[2][..], mark, &[0]].concat()),
        (
            json!({"type": "array", "items": "long"}),
            [0x38].into_iter().chain(numbers).chain([0]).collect(),
        ),
        (json!({"type": "map", "values": "string"}), [&[2][..], mark, mark, &[0]].concat()),
    ];
    let reading = debezium_by_meter(Format::Avro);
    let (table, writer) = (
        table(Kind::Keyed { primary_key: vec![0] }),
        Writer::new(Default::default(), Zone::UTC, ""),
    );
    let kept: ArrayRef = Arc::new(arrow::array::StringArray::from(vec!["kept"]));
    let earlier = [None, None, None, Some(kept.clone())];
    for (of, placeholder) in forms {
        let fields =
            json!([{"name": "meter_id", "type": "int"}, {"name": "note", "type": ["null", of]}]);
        let fields = json!([
            {"name": "before", "type": ["null", {"type": "record", "name": "R", "fields": fields}]},
            {"name": "after", "type": "R"},
            {"name": "op", "type": "string"},
        ]);
        let schemas = schemas_of([json!({"type": "record", "name": "E", "fields": fields})]);
        let decode = |bytes: &[u8], aspect| {
            reading
                .decode((&table, &writer), &schemas, &[value(bytes).as_to(aspect)], usize::MAX)
                .unwrap()
        };
        let lacking = [&b"\0\0\0\0\x01\0\x02\x02"[..], &placeholder, b"\x02u"].concat();
        for event in [&lacking[..], b"\0\0\0\0\x01\x02\x04\0\x02\0\x02u"] {
            assert_eq!(decode(event, Aspect::Plain).rejects, [(0, needs_earlier_row())], "{of}");
        }
        assert_eq!(decode(&lacking, Aspect::Over(&earlier)).runs[0].1.column(3), &kept);
        let same_key = decode(b"\0\0\0\0\x01\x02\x02\0\x02\0\x02u", Aspect::Plain).rejects;
        assert_eq!(same_key, []);
    }
}

#[test]
fn only_connects_null_is_a_tombstone_and_only_in_a_keyed_table() {
    let reading = Reading::new(Format::Json);
    let (keyed, stream) =
        (table(Kind::Keyed { primary_key: vec![0] }), table(Kind::Stream { shard_by: None }));
    for (text, expected) in [
        (" null\n", true),
        (r#"{"schema":{"type":"struct"},"payload":null}"#, true),
        (r#"{ "payload" : null , "schema" : null }"#, true),
        (r#""null""#, false),
        (r#"{"payload":null}"#, false),
        (r#"{"schema":"v1","payload":null}"#, false),
        (r#"{"schema":null,"meter_id":1,"payload":null}"#, false),
        (r#"{"payload":{"meter_id":1},"schema":null}"#, false),
    ] {
        let is_tombstone =
            |table| reading.record(table, Some(b"1"), Some(text.as_bytes())).is_tombstone;
        assert_eq!([&*keyed, &*stream].map(is_tombstone), [expected, false], "{text}");
    }
    let mark = value(r#"{"meter_id":1,"note":"__debezium_unavailable_value"}"#);
    check(&reading, &AvroSchemas::default(), &[(mark, "1|||__debezium_unavailable_value")]);
}
