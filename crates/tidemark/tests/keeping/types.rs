//! Postcard stores no names, so a type's fields and variants, in their order, are the format. The
//! archive cannot have a value of every variant, and has no message between nodes. So
//! `format-3.types` lists every type that is stored or sent, as the last release declared it.
//! A type may since have gained marked fields, and variants at its end.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use itertools::Itertools;

use crate::harness::load::files;

const RECORD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/keeping/format-3.types");
/// What these serialize is neither kept by a cluster nor sent between its nodes.
const OUTSIDE: [&str; 4] = ["bench", "gateway", "history", "simulator"];
/// What marks a field that the last release lacks.
const LATER: &str = r#"#[serde(default, deserialize_with = "tidemark_base::codec::since_4")]"#;

/// Each type that derives `Deserialize`, on one line, without comments or visibility.
fn declarations(source: &str) -> Vec<String> {
    let declaration = |text: &str| {
        let (derived, rest) = text.split_once(")]")?;
        let mut lines = rest.lines().map(|line| line.split("//").next().unwrap_or_default());
        let lines = lines
            .by_ref()
            .take_while_inclusive(|line| line.starts_with(' ') || !line.ends_with([';', '}']));
        let lines = lines.filter(|line| !line.contains("#[") || line.contains("#[serde"));
        let words = lines.flat_map(str::split_whitespace);
        let mut words = words.filter(|word| *word != "pub" && !word.starts_with("pub("));
        derived.contains("Deserialize").then(|| words.join(" ").replace(", }", " }"))
    };
    source.split("\n#[derive(").skip(1).filter_map(declaration).collect()
}

fn without_later_fields(declaration: &str) -> String {
    let Some((before, field)) = declaration.split_once(LATER) else { return declaration.into() };
    let mut depth = 0;
    let end = field.find(|next| {
        depth += i32::from("<([".contains(next)) - i32::from(">)]}".contains(next));
        depth < 0 || depth == 0 && next == ','
    });
    let after = &field[field[..end.unwrap()].trim_end().len()..];
    without_later_fields(&match after.strip_prefix(", ") {
        Some(after) => format!("{before}{after}"),
        None => format!("{}{after}", before.trim_end_matches(", ")),
    })
}

/// Whether a type still reads what was written under its recorded declaration.
fn reads(declaration: &str, recorded: &str) -> bool {
    let declaration = without_later_fields(declaration);
    let added = declaration.strip_prefix(recorded.strip_suffix(" }").unwrap_or(recorded));
    declaration == recorded
        || recorded.contains(" enum ") && added.is_some_and(|it| it.starts_with(", "))
}

#[test]
fn a_type_may_only_gain_marked_fields_and_last_variants() {
    let (record, choice) = ("a: struct S { x: u8, y: u8 }", "a: enum E { A(u8), B { x: u8 } }");
    for (declaration, recorded, is_read) in [
        ("a: struct S { x: u8, @ m: Map<u8, (u8, u8)>, y: u8, @ z: [u8; 2] }", record, true),
        ("a: struct S { x: u8, y: u8, z: u8 }", record, false),
        ("a: enum E { A(u8, @ u8), B { x: u8 }, C }", choice, true),
        ("a: enum E { A(u8), B { x: u8, y: u8 } }", choice, false),
        ("a: enum E { A(u8), C, B { x: u8 } }", choice, false),
    ] {
        assert_eq!(reads(&declaration.replace('@', LATER), recorded), is_read, "{declaration}");
    }
}

#[test]
fn stored_and_sent_types_extend_those_of_version_3() {
    let mut types = BTreeSet::new();
    for folder in Path::new(env!("CARGO_MANIFEST_DIR")).join("..").read_dir().unwrap().flatten() {
        let name = folder.file_name().into_string().unwrap();
        for file in files(&folder.path().join("src"), "rs") {
            let found = declarations(&fs::read_to_string(file).unwrap());
            types.extend(found.iter().map(|declaration| format!("{name}: {declaration}")));
        }
    }
    types.retain(|line| !OUTSIDE.iter().any(|name| line.starts_with(name)));
    if std::env::var_os("TIDEMARK_RECORD").is_some() {
        fs::write(RECORD, types.iter().join("\n") + "\n").unwrap();
    }
    let recorded = fs::read_to_string(RECORD).unwrap();
    let is_read = |line: &str| types.contains(line) || types.iter().any(|it| reads(it, line));
    let changed = recorded.lines().filter(|line| !is_read(line)).join("\n");
    assert!(changed.is_empty(), "these have changed; docs/format.md says what to do:\n{changed}");
}
