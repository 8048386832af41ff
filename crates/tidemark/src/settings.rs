//! The settings of `tidemark node` from the environment and from a file.
//!
//! The flags are their one definition. A variable or a key becomes its flag's default, so a flag
//! wins over both, and all three are checked by the same code.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use clap::error::{ContextKind, ErrorKind};
use clap::{Arg, Command};
use toml::{Table, Value};

const COMMAND: &str = "node";
const FILE_FLAG: &str = "config";

/// A flag's value from somewhere else.
struct Setting {
    flag: String,
    values: Vec<String>,
    /// Where it was given, for an error.
    place: String,
}

/// The whole command line's definition, with what the environment and the file say to `node`.
pub fn apply(commands: Command) -> Result<Command, clap::Error> {
    let given = commands.clone().ignore_errors(true).try_get_matches().ok();
    let Some(given) = given.as_ref().and_then(|given| given.subcommand_matches(COMMAND)) else {
        return Ok(commands);
    };
    let node = commands.find_subcommand(COMMAND).expect("it was just given");
    let file = given.get_one::<PathBuf>(FILE_FLAG).map(PathBuf::as_path);
    let settings = collect(node, file)
        .map_err(|error| clap::Error::raw(ErrorKind::InvalidValue, format!("{error:#}\n")))?;
    let with_default =
        |flag: Arg| match settings.iter().rfind(|setting| flag.get_long() == Some(&setting.flag)) {
            Some(setting) => flag.required(false).default_values(&setting.values),
            None => flag,
        };
    Ok(commands.mut_subcommand(COMMAND, |node| node.mut_args(with_default)))
}

/// The names of the variables that a node reads its settings from.
pub fn variables() -> Vec<String> {
    let node = <crate::node::Args as clap::Args>::augment_args(Command::new(COMMAND));
    lasting(&node).filter_map(Arg::get_long).map(variable).collect()
}

/// The flags that are settings. One without a value is a consent, which is meant for one start.
fn lasting(node: &Command) -> impl Iterator<Item = &Arg> {
    node.get_arguments().filter(|flag| flag.get_action().takes_values())
}

fn variable(flag: &str) -> String {
    format!("TIDEMARK_{}", flag.to_uppercase().replace('-', "_"))
}

/// Those that count for more come later.
fn collect(node: &Command, file: Option<&Path>) -> anyhow::Result<Vec<Setting>> {
    let mut variables = Vec::new();
    for flag in lasting(node).filter_map(Arg::get_long) {
        let place = variable(flag);
        if let Some(value) = std::env::var_os(&place).filter(|value| !value.is_empty()) {
            let value = value.into_string().map_err(|_| anyhow!("{place} is not UTF-8"))?;
            variables.push(Setting { flag: flag.into(), values: vec![value], place });
        }
    }
    let named = variables.iter().find(|setting| setting.flag == FILE_FLAG);
    let mut settings = match file.or(named.map(|setting| Path::new(&setting.values[0]))) {
        Some(path) => read(path)?,
        None => Vec::new(),
    };
    settings.append(&mut variables);
    for setting in &settings {
        setting.check(node).with_context(|| setting.place.clone())?;
    }
    Ok(settings)
}

fn read(path: &Path) -> anyhow::Result<Vec<Setting>> {
    let file = path.display();
    // A node starts its program again to choose an allocator, and would find a pipe empty.
    ensure!(path.is_file() || !path.exists(), "{file} is not an ordinary file");
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {file}"))?;
    // The parser's own message quotes the line, where someone may have put a password.
    let table: Table = text.parse().map_err(|error: toml::de::Error| {
        let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        anyhow!("{file}, line {}: {}", before.split('\n').count(), error.message())
    })?;
    let setting = |(flag, value): (String, Value)| {
        let place = format!("{file}, key {flag:?}");
        ensure!(flag != FILE_FLAG, "{place}: one file cannot name another");
        let values = match value {
            Value::Array(items) => items.into_iter().map(as_argument).collect(),
            value => as_argument(value).map(|value| vec![value]),
        };
        let values = values
            .with_context(|| format!("{place}: expected a string, a whole number or a list"))?;
        Ok(Setting { flag, values, place })
    };
    table.into_iter().map(setting).collect()
}

fn as_argument(value: Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text),
        Value::Integer(number) => Some(number.to_string()),
        _ => None,
    }
}

impl Setting {
    fn check(&self, node: &Command) -> anyhow::Result<()> {
        let Some(flag) = lasting(node).find(|it| it.get_long() == Some(&self.flag)) else {
            let keys = lasting(node).filter_map(Arg::get_long).filter(|it| *it != FILE_FLAG);
            bail!("no such setting; there are {}", keys.collect::<Vec<_>>().join(", "));
        };
        let is_list = flag.get_value_delimiter().is_some();
        ensure!(is_list || self.values.len() == 1, "expected one value");
        let alone = Command::new(COMMAND).no_binary_name(true).arg(flag.clone().required(false));
        let arguments = self.values.iter().map(|value| format!("--{}={value}", self.flag));
        let Err(error) = alone.try_get_matches_from(arguments) else { return Ok(()) };
        let reason = match (std::error::Error::source(&error), error.get(ContextKind::ValidValue)) {
            (Some(cause), _) => cause.to_string(),
            (None, Some(valid)) if !valid.to_string().is_empty() => {
                format!("expected one of {valid}")
            }
            (None, _) => "expected a value".into(),
        };
        bail!("invalid value {:?}: {reason}", self.values.join(","))
    }
}
