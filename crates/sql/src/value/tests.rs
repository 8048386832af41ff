use bytes::BytesMut;
use tidemark_catalog::ColumnType::{self, *};

use super::*;

const MONEY: ColumnType = Numeric { precision: 6, scale: 2 };

/// The text that comes back for a text, or the error's code. The binary form must agree.
fn echo(data_type: ColumnType, zone: Zone, text: &str) -> String {
    let mut reader = ColumnReader::new(data_type, zone);
    if let Err(error) = reader.push_text(text.as_bytes()) {
        return error.code.as_str().into();
    }
    let array = reader.finish();
    let [text, binary] = [Format::Text, Format::Binary].map(|format| {
        let mut out = BytesMut::new();
        ColumnWriter::new(&array, format, zone).unwrap().put(0, &mut out).unwrap();
        out
    });
    reader.push_binary(&binary).unwrap();
    assert_eq!(&reader.finish(), &array);
    reader.push_text(&text).unwrap();
    assert_eq!(&reader.finish(), &array);
    String::from_utf8(text.into()).unwrap()
}

fn check(data_type: ColumnType, zone: Zone, cases: &[(&str, &str)]) {
    for (text, expected) in cases {
        assert_eq!(echo(data_type, zone, text), *expected, "{data_type} {text:?}");
    }
}

#[test]
fn numbers_read_and_print_as_in_postgresql() {
    let check = |data_type, cases| check(data_type, Zone::UTC, cases);
    check(Boolean, &[(" TRUE ", "t"), ("of", "f"), ("o", "22P02"), ("", "22P02")]);
    check(SmallInt, &[("+7 ", "7"), ("-32768", "-32768"), ("32768", "22003"), ("1.0", "22P02")]);
    check(Double, &[("1.50", "1.5"), ("-0", "-0"), ("1e15", "1e+15"), ("0.0001", "0.0001")]);
    check(Double, &[("1.5e-5", "1.5e-05"), ("-inf", "-Infinity"), ("nan", "NaN")]);
    check(Double, &[("1e999", "22003"), ("1e-999", "22003"), ("1,5", "22P02")]);
    check(
        Double,
        &[("1e23", "9.999999999999999e+22"), ("2.98023223876953125e-8", "2.9802322387695312e-08")],
    );
    check(Real, &[("999999", "999999"), ("1234567", "1.234567e+06"), ("0.0001", "0.0001")]);
    check(MONEY, &[("1.005", "1.01"), ("-.005", "-0.01"), ("0.0049", "0.00"), ("12e2", "1200.00")]);
    check(MONEY, &[("9999.995", "22003"), ("1e2000000000", "22003"), ("0e99", "0.00")]);
    check(MONEY, &[("5e-9", "0.00"), (".", "22P02"), ("NaN", "0A000")]);
    let nines = "9".repeat(38);
    let widest = [(&*nines, &*nines), ("10000", "10000")];
    check(Numeric { precision: 38, scale: 0 }, &widest);
    check(Numeric { precision: 3, scale: -2 }, &[("12350", "12400"), ("49", "0")]);
    check(Varchar { max_chars: Some(2) }, &[("åä  ", "åä"), ("abc", "22001"), ("\0", "22021")]);
}

#[test]
fn times_read_and_print_as_in_postgresql() {
    let utc = |data_type, cases| check(data_type, Zone::UTC, cases);
    utc(Date, &[("2024/2/29", "2024-02-29"), ("20240229", "2024-02-29"), ("2023-02-29", "22008")]);
    utc(
        Date,
        &[("Jan 5, 2027", "2027-01-05"), ("5-Jan-2027", "2027-01-05"), ("5-Jan-27", "22007")],
    );
    utc(
        Date,
        &[("01/02/2024", "22007"), ("0044-03-15 BC", "0044-03-15 BC"), ("infinity", "infinity")],
    );
    utc(Timestamp, &[("2024-01-01T1:02:03.4567891+05", "2024-01-01 01:02:03.456789")]);
    utc(Timestamp, &[("2024-01-01 24:00", "2024-01-02 00:00:00"), ("2024-01-01 24:01", "22008")]);
    utc(Timestamp, &[("1969-12-31 12:30:00.5 am", "1969-12-31 00:30:00.5")]);
    utc(TimestampTz, &[("2024-01-01 00:00-0330", "2024-01-01 03:30:00+00")]);
    utc(TimestampTz, &[("2024-07-01 00:00 America/New_York", "2024-07-01 04:00:00+00")]);
    let oslo = [
        ("2024-03-31 02:30", "2024-03-31 03:30:00+02"),
        ("2024-10-27 02:30", "2024-10-27 02:30:00+01"),
        ("2024-10-27T00:30:00Z", "2024-10-27 02:30:00+02"),
    ];
    check(TimestampTz, Zone::named("europe/oslo").unwrap(), &oslo);
    let india = Zone::parse_setting("GMT-05:30").unwrap();
    check(TimestampTz, india, &[("2024-01-01 00:00Z", "2024-01-01 05:30:00+05:30")]);
    assert_eq!(Zone::parse_setting("5.5"), Some(india));
}

#[test]
fn intervals_read_and_print_as_in_postgresql() {
    let cases = [
        ("14 months 1 day 1:02:03.5", "1 year 2 mons 1 day 01:02:03.5"),
        ("-1 day 2h", "-1 days +02:00:00"),
        ("1.5 weeks ago", "-10 days -12:00:00"),
        ("3 4:05", "3 days 04:05:00"),
        ("-0:30", "-00:30:00"),
        ("90", "00:01:30"),
        ("0s", "00:00:00"),
        ("P1Y2M3DT100H", "1 year 2 mons 3 days 100:00:00"),
        ("1 fortnight", "22007"),
        ("1 2", "22007"),
        ("", "22007"),
        ("9999999999 days", "22008"),
    ];
    check(Interval, Zone::UTC, &cases);
}

#[test]
fn a_binary_numeric_has_groups_of_four_digits_aligned_on_the_point() {
    let mut out = BytesMut::new();
    numeric::put_binary(&mut out, -1_234_567, 2);
    let words: Vec<_> = out.as_chunks().0.iter().map(|&word| u16::from_be_bytes(word)).collect();
    assert_eq!(words, [3, 1, 0x4000, 2, 1, 2345, 6700]);
    let parameter = read_parameter(Some(&out), Format::Binary, MONEY, Zone::UTC).unwrap();
    assert_eq!(parameter, datafusion::common::ScalarValue::Decimal128(Some(-1_234_567), 7, 2));
}

#[test]
fn no_text_makes_a_reader_panic() {
    let pieces = [
        "0",
        "9",
        "2024",
        "99999999",
        "-",
        "+",
        ".",
        ":",
        " ",
        "e",
        "T",
        "P",
        "å",
        "BC",
        "pm",
        "Jan",
        "year",
        "ago",
        "2024-01-01",
        "/",
    ];
    tidemark_base::env::simulate(Default::default());
    tidemark_base::env::seed_random(1);
    let below = |limit: usize| tidemark_base::env::random() as usize % limit;
    for _ in 0..20_000 {
        let text: String = (0..below(9)).map(|_| pieces[below(pieces.len())]).collect();
        for data_type in [MONEY, Double, Date, TimestampTz, Interval] {
            assert_ne!(echo(data_type, Zone::UTC, &text), "XX000");
        }
    }
}

#[test]
fn every_nan_is_read_as_the_same_one() {
    let (real, double) = ((-f32::NAN).to_be_bytes(), (-f64::NAN).to_be_bytes());
    for (data_type, negative) in [(Real, &real[..]), (Double, &double[..])] {
        let mut reader = ColumnReader::new(data_type, Zone::UTC);
        (0..3).for_each(|_| reader.push_text(b"NaN").unwrap());
        let expected = reader.finish();
        reader.push_text(b"-NaN").unwrap();
        reader.push_binary(negative).unwrap();
        assert!(reader.extend_binary(&[&[0], negative].concat(), 1 + negative.len(), 1));
        assert_eq!(&reader.finish(), &expected);
    }
}

/// A text, its beginnings, and all that it becomes if one letter is dropped, added or replaced.
pub(super) fn edits_of(text: &str, letters: &str) -> Vec<String> {
    let mut all = Vec::new();
    for at in (0..=text.len()).filter(|at| text.is_char_boundary(*at)) {
        let (front, back) = text.split_at(at);
        let shorter = String::from_iter(back.chars().skip(1));
        all.extend([front.into(), format!("{front}{shorter}")]);
        for letter in letters.chars() {
            all.extend([back, &shorter].map(|back| format!("{front}{letter}{back}")));
        }
    }
    all
}

/// No shortcut takes a number behind a space, or a time behind a small `t`.
#[test]
fn shortcuts_agree_with_the_general_parsers() {
    let numerics = [(38, 20), (18, 0), (3, 3), (5, -1)];
    let numerics = numerics.map(|(precision, scale)| Numeric { precision, scale });
    let numbers =
        ["-0.001", "-32768", "2147483647", "9999.99", "9007199254.740993", "-999999999999999999"];
    for text in numbers.iter().flat_map(|it| edits_of(it, "0589.-+e")) {
        for of in [SmallInt, Int, BigInt, Double, MONEY].into_iter().chain(numerics) {
            let general = echo(of, Zone::UTC, &format!(" {text}"));
            assert_eq!(echo(of, Zone::UTC, &text), general, "{of} {text}");
        }
    }
    let oslo = Zone::named("Europe/Oslo").unwrap();
    let dates = ["2024-02-29", "0001-10-30"].map(|it| edits_of(it, "01239-/")).concat();
    let clocks =
        ["23:59:50.123456Z", "20:00:00-05:30"].map(|it| edits_of(it, "0469:.+ Zé")).concat();
    let dated = dates.iter().map(|date| (&date[..], "02:30:00"));
    for (date, clock) in dated.chain(clocks.iter().map(|clock| ("2027-03-28", &clock[..]))) {
        for of in [Date, Timestamp, TimestampTz] {
            let [quick, general] =
                ['T', 't'].map(|it| echo(of, oslo, &format!("{date}{it}{clock}")));
            assert_eq!(quick, general, "{of} {date} {clock}");
        }
    }
}
