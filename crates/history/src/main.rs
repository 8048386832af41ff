//! Runs clients against a cluster and checks their record, or checks a record again.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use tidemark_history::{Load, Local, Remote, Report, drive, record, run_local};

/// Records what clients send and get, and checks the record against Tidemark's promises.
#[derive(Parser)]
struct Args {
    #[command(flatten)]
    subject: Subject,
    /// Where the record goes, and a local cluster's data and logs.
    #[arg(long, default_value = "history")]
    dir: PathBuf,
    #[command(flatten)]
    load: Load,
    #[command(flatten, next_help_heading = "With --binary")]
    local: Local,
    #[command(flatten, next_help_heading = "With --connect")]
    remote: Remote,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Subject {
    /// Starts a local cluster with this `tidemark`, and injects faults.
    #[arg(long)]
    binary: Option<PathBuf>,
    /// Loads a running cluster through each node's URL. Replaces its tables and roles named `history_*`.
    #[arg(long, value_delimiter = ',')]
    connect: Vec<String>,
    /// Only checks this record.
    #[arg(long)]
    record: Option<PathBuf>,
}

#[tokio::main]
async fn main() -> anyhow::Result<ExitCode> {
    let Args { subject, dir, load, local, remote } = Args::parse();
    let report = match (subject.binary, subject.record) {
        (Some(binary), _) => run_local(&binary, &dir, &load, &local).await?,
        (_, Some(path)) => Report::of(&record::load(&path)?),
        _ => drive(subject.connect, &dir, &load, &remote).await?,
    };
    print!("{report}");
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
