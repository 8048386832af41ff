//! The crate's folders import each other one way.

use std::fs;
use std::path::{Path, PathBuf};

const LAYERS: [&str; 4] = ["row", "operators", "plan", "runtime"];

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn code(path: &Path) -> String {
    let text = fs::read_to_string(path).unwrap();
    Vec::from_iter(text.lines().filter(|line| !line.trim_start().starts_with("//"))).join(" ")
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|it| !it.is_empty())
}

#[test]
fn no_folder_imports_a_later_one() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let root = code(&source.join("lib.rs"));
    assert!(!root.contains('*'), "the crate's root must list the names that it exports");
    let layer_of = |name: &str| {
        let own = LAYERS.iter().position(|it| *it == name);
        let export = root.split("use ").skip(1).find(|it| words(it).any(|word| word == name));
        own.or_else(|| LAYERS.iter().position(|it| export.is_some_and(|path| path.starts_with(it))))
    };
    for (layer, folder) in LAYERS.iter().enumerate() {
        for file in files(&source.join(folder)) {
            for path in code(&file).split("crate::").skip(1) {
                let names = match path.strip_prefix('{') {
                    Some(list) => list.split('}').next(),
                    None => words(path).next(),
                };
                for name in words(names.unwrap()) {
                    let is_earlier = layer_of(name).is_some_and(|it| it <= layer);
                    assert!(is_earlier, "{} imports {name}", file.display());
                }
            }
        }
    }
}
