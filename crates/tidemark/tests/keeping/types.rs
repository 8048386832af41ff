//! Postcard stores no names, so a type's fields and variants, in their order, are the format. The
//! archive cannot have a value of every variant, and has no message between nodes. So
//! `format-3.types` lists every type that is stored or sent, as it was declared when last recorded.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use itertools::Itertools;

use crate::harness::load::files;

const RECORD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/keeping/format-3.types");
/// What these serialize is neither kept by a cluster nor sent between its nodes.
const OUTSIDE: [&str; 4] = ["bench", "gateway", "history", "simulator"];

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

#[test]
fn stored_and_sent_types_are_those_of_version_3() {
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
    let changed = recorded.lines().filter(|line| !types.contains(*line)).join("\n");
    assert!(changed.is_empty(), "these have changed; docs/format.md says what to do:\n{changed}");
}
