use arrow::compute::concat_batches;
use bytes::BytesMut;
use tidemark_catalog::{ColumnType, Kind};
use tidemark_sql::Zone;
use tidemark_sql::lexer::Lexer;
use tidemark_sql::value::ColumnWriter;

use super::*;

fn table() -> Arc<Relation> {
    let columns = vec![
        Column::new("id", ColumnType::Int, false),
        Column::new("note", ColumnType::Text, true),
    ];
    Arc::new(Relation::new("t", columns, Kind::Stream { shard_by: None }))
}

fn decoder(table: &Arc<Relation>, clause: &str) -> Result<Decoder> {
    let lexer = &mut Lexer::new(clause);
    let columns = if clause.starts_with('(') { lexer.group(Lexer::name)? } else { Vec::new() };
    lexer.expect_words("from")?;
    Decoder::new(
        table.clone(),
        &columns,
        read_options(lexer, true)?,
        Writer::new(Default::default(), Zone::UTC, ""),
    )
}

fn load_in_pieces(clause: &str, data: &[u8], piece_bytes: usize) -> Result<RecordBatch> {
    let (mut decoder, mut batches) = (decoder(&table(), clause)?, Vec::new());
    for piece in data.chunks(piece_bytes) {
        decoder.feed(piece);
        batches.push(decoder.decode(false)?);
    }
    batches.push(decoder.decode(true)?);
    Ok(concat_batches(&table().schema(), &batches).unwrap())
}

/// Loads the data, and checks that it makes no difference how it is cut.
fn load(clause: &str, data: &[u8]) -> Result<RecordBatch> {
    let whole = load_in_pieces(clause, data, usize::MAX);
    for piece_bytes in [1, 2, 3, 7] {
        assert_eq!(load_in_pieces(clause, data, piece_bytes), whole, "{data:?} by {piece_bytes}");
    }
    whole
}

fn dump(batch: &RecordBatch, options: &str) -> Vec<u8> {
    let options = read_options(&mut Lexer::new(&format!("STDOUT {options}")), false).unwrap();
    let columns = &table().columns;
    let mut encoder = Encoder::new(options, columns).unwrap();
    let writers = ColumnWriter::all(batch, |_| encoder.format(), Zone::UTC).unwrap();
    let mut out: BytesMut = encoder.header(columns);
    (0..batch.num_rows()).for_each(|row| encoder.put_row(&writers, row, &mut out).unwrap());
    [&out, encoder.trailer()].concat()
}

fn outcome(clause: &str, data: &str) -> String {
    match load(clause, data.as_bytes()) {
        Ok(batch) => String::from_utf8(dump(&batch, "(DELIMITER '|')")).unwrap(),
        Err(error) => format!("{:?} {error}", error.code),
    }
}

#[test]
fn delimited_data_loads_as_in_postgresql() {
    let cases = [
        (
            "FROM STDIN",
            "1\ta\\tb\\101\\x42\n2\t\\N\n3\t\\\\N\n\\.\n",
            "1|a\\tbAB\n2|\\N\n3|\\\\N\n",
        ),
        ("FROM STDIN CSV", "1,\n2,\"\"\n3,a\"b,\"\"c\"d", "1|\\N\n2|\n3|ab,\"cd\n"),
        ("FROM STDIN CSV HEADER", "\u{feff}id,note\r\n1,\"x\r\ny\"\r\n", "1|x\\r\\ny\n"),
        ("FROM STDIN CSV", "\u{feff}1,a\r2,b\r", "1|a\n2|b\n"),
        ("(note, id) FROM STDIN (FORMAT csv, HEADER match)", "note,id\nx,1\n", "1|x\n"),
        ("(id) FROM STDIN", "1\n", "1|\\N\n"),
        (
            "FROM STDIN WITH DELIMITER AS ';' NULL 'NA' CSV ESCAPE '\\'",
            "1;NA\n2;\"\\\"\"",
            "1|\\N\n2|\"\n",
        ),
        ("FROM STDIN (FORMAT csv, FORCE_NULL (note))", "1,\"\"", "1|\\N\n"),
        ("FROM STDIN CSV FORCE NOT NULL note", "1,", "1|\n"),
        ("FROM STDIN CSV HEADER", "", ""),
        ("FROM STDIN CSV", "1,a\n2,b\n \n\r\n", "1|a\n2|b\n"),
    ];
    for (clause, data, rows) in cases {
        assert_eq!(outcome(clause, data), rows, "{clause}");
    }
}

#[test]
fn a_bad_row_is_named_by_line_column_and_cause() {
    let cases = [
        ("FROM STDIN CSV", "1,\"a\nb\"\nx,c\n", "22P02 COPY t, line 3, column id: invalid input"),
        ("FROM STDIN", "1\ta\n2\tb\r3\tc\n", "22P04 COPY t, line 2: literal carriage return"),
        ("FROM STDIN", "1\ta\n2\tb\r", "22P04 COPY t, line 2: literal carriage return"),
        ("FROM STDIN", "1\ta\r2\tb\r\n", "22P04 COPY t, line 2: literal newline"),
        ("FROM STDIN CSV", "1,a\r\n2,b\n3,c\r\n", "22P04 COPY t, line 2: unquoted newline"),
        ("FROM STDIN CSV HEADER", "id,note\n1,a\r\n", "22P04 COPY t, line 2: unquoted carriage"),
        ("FROM STDIN CSV", "1,a\n,b\n", "23502 COPY t, line 2, column id: null value"),
        ("(note) FROM STDIN", "a\n", "23502 COPY t, line 1, column id: null value"),
        ("FROM STDIN CSV", "1;a\n", "22P04 COPY t, line 1: missing data for column \"note\"; the"),
        ("FROM STDIN CSV", "1,a\n \n\n2,b\n", "22P04 COPY t, line 2: missing data for column"),
        ("FROM STDIN", "\n1\ta\n", "22P04 COPY t, line 1: missing data for column \"note\": the"),
        ("FROM STDIN CSV", "1,a,b\n", "22P04 COPY t, line 1: extra data"),
        ("FROM STDIN CSV", "1,a\n2,\"b\n", "22P04 COPY t, line 2: unterminated"),
        ("FROM STDIN", "1\t\\377\n", "22021 COPY t, line 1, column note: invalid byte"),
        ("FROM STDIN", "\\.\n1\ta\n", "22P04 COPY t, line 2: data follows the end marker"),
        ("FROM STDIN (FORMAT csv, HEADER match)", "note,id\n", "22P04 COPY t, line 1: column name"),
        ("FROM STDIN BINARY", "1,a\n", "22P04 COPY t, line 1: COPY file signature"),
        ("FROM STDIN (QUOTE '|')", "", "0A000 QUOTE in COPY FROM with format text"),
        ("(id, id) FROM STDIN", "", "42701 "),
    ];
    for (clause, data, start) in cases {
        let outcome = outcome(clause, data);
        assert!(outcome.starts_with(start), "{clause}: {outcome}");
    }
}

#[test]
fn every_format_reads_back_what_it_writes() {
    let data = b"1\t\\N\n2\t\n3\t\\\\.\n4\ta,\"b\"\\r\\n\\t\\\\N\n5\tNA\n";
    let rows = load("FROM STDIN", data).unwrap();
    for options in
        ["", "BINARY", "CSV HEADER", "CSV NULL 'NA' QUOTE '''' ESCAPE '\\'", "DELIMITER ','"]
    {
        let data = dump(&rows, options);
        assert_eq!(load(&format!("FROM STDIN {options}"), &data).as_ref(), Ok(&rows), "{options}");
    }
}

#[test]
fn damaged_binary_data_is_an_error_and_never_a_panic() {
    let data = dump(&load("FROM STDIN", b"1\tabc\n2\t\\N\n").unwrap(), "BINARY");
    let row_ends = [19, 36, 50];
    for cut in 0..data.len() {
        assert_eq!(
            load("FROM STDIN BINARY", &data[..cut]).is_ok(),
            row_ends.contains(&cut),
            "{cut}"
        );
        for byte in [0x00, 0x7f, 0x80, 0xff] {
            let mut damaged = data.clone();
            damaged[cut] = byte;
            if let Err(error) = load("FROM STDIN BINARY", &damaged) {
                assert!(error.message.starts_with("COPY t, line "), "{error}");
            }
        }
    }
}

#[test]
fn a_header_in_another_order_gives_a_warning() {
    for (header, warns) in [("Note,ID\n", true), ("id,note\n", false), ("b,a\n", false)] {
        let mut decoder = decoder(&table(), "FROM STDIN CSV HEADER").unwrap();
        decoder.feed(header.as_bytes());
        decoder.decode(true).unwrap();
        let warning = decoder.take_warning().unwrap_or_default();
        assert_eq!(warning.ends_with(r#"COPY "t" ("note", "id")"#), warns, "{header}");
    }
}

#[test]
fn an_endless_row_is_refused() {
    let mut decoder = decoder(&table(), "FROM STDIN CSV").unwrap();
    decoder.feed(b"1,\"");
    decoder.feed(&vec![b'x'; MAX_ROW_BYTES]);
    assert_eq!(decoder.decode(false).unwrap_err().code, Code::LIMIT_EXCEEDED);
}

#[test]
fn runs_of_binary_rows_load_as_single_rows_do() {
    use ColumnType::*;
    let types = [(TimestampTz, true), (SmallInt, false), (Double, true), (Date, true)];
    let columns = types.map(|(of, nullable)| Column::new(of.to_string(), of, nullable));
    let table = Arc::new(Relation::new("t", columns.into(), Kind::Stream { shard_by: None }));
    let mut sound = [&binary::SIGNATURE[..], &[0; 8]].concat();
    for row in 0..2000u64 {
        sound.extend(4i16.to_be_bytes());
        for (field, width) in [8, 2, 8, 4].into_iter().enumerate() {
            let is_null = field != 1 && (row + field as u64).is_multiple_of(7);
            sound.extend(if is_null { -1 } else { width as i32 }.to_be_bytes());
            sound.extend(&row.to_be_bytes()[if is_null { 8 } else { 8 - width }..]);
        }
    }
    let load = |data: &[u8], piece_bytes: usize| {
        let (mut decoder, mut batches) = (decoder(&table, "FROM STDIN BINARY")?, Vec::new());
        for piece in data.chunks(piece_bytes) {
            decoder.feed(piece);
            if decoder.is_full() {
                batches.push(decoder.decode(false)?);
            }
        }
        batches.push(decoder.decode(true)?);
        Result::<_>::Ok(concat_batches(&table.schema(), &batches).unwrap())
    };
    let singly = |data: &[u8]| {
        let mut decoder = decoder(&table, "FROM STDIN BINARY")?;
        binary::decode_singly(&data[19..], true, &mut Progress::Rows, &mut decoder.target)?;
        decoder.target.finish()
    };
    assert_eq!(singly(&sound).unwrap().num_rows(), 2000);
    for case in 0..300 {
        let mut data = sound.clone();
        data[19 + case * 7919 % (sound.len() - 19)] ^= [0, 0xff, 0x7f, 1][case % 4];
        let expected = singly(&data);
        for piece_bytes in [100, DIRECT_BYTES + case, usize::MAX] {
            assert_eq!(load(&data, piece_bytes), expected, "case {case} by {piece_bytes}");
        }
    }
}
