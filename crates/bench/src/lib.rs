//! The workloads of `tidemark bench` and `tidemark demo`.
//!
//! This is an ordinary PostgreSQL client. It depends on no crate of the engine, so it cannot
//! share a mistake with it. `docs/benchmark.md` describes the workload and the method.
//!
//! | module | job |
//! |---|---|
//! | `workload` | the input, as pure functions of the seed |
//! | `load` | producers, dashboards and analysts, and the record of what they sent and got |
//! | `fault` | kills, freezes and restarts of a local cluster's nodes |
//! | `measure` | freshness, cost, and the verdict |
//! | `check` | a plain model of every view and query |
//! | `handover` | the same rows for another engine, and the check of its views |
//! | `team` | the processes that share a run on many machines |
//! | `run` | the steps of a run, in order |

mod args;
mod check;
mod client;
mod clock;
mod cluster;
mod fault;
mod flight;
mod handover;
mod http;
mod kafka;
mod load;
mod measure;
mod progress;
mod run;
mod target;
mod team;
mod value;
mod workload;

use std::io::Write;
use std::process::ExitCode;

use anyhow::{Context, bail};
use tokio::signal::unix::{SignalKind, signal};

pub use args::{Args, DemoArgs, FaultKind, Profile, Stamps, Victim, Writer};

use crate::args::{After, Settings, Shape};
use crate::cluster::{Cluster, Node};
use crate::measure::Report;
use crate::progress::{Progress, grouped};
use crate::target::Target;
use crate::team::{Share, Team};

/// The demo offers no more than this, so that a small machine stays responsive.
const DEMO_ROWS_PER_CORE_S: u64 = 6_250;

/// Runs `tidemark bench`. The exit code is success if the run has passed.
pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    if let Some(After::Review(review)) = &args.after {
        _ = write!(std::io::stdout(), "{}", review.run()?);
        return Ok(ExitCode::SUCCESS);
    }
    let settings = args.settings()?;
    if let Some(is_success) = args.handover.run(&settings)? {
        return Ok(exit_code(is_success));
    }
    let is_first = args.share.is_none_or(Share::is_first);
    // A path that cannot be written is better found before the run than after it.
    let create = |path| std::fs::File::create(path).with_context(|| format!("writing {path:?}"));
    let json = args.json.as_ref().filter(|_| is_first).map(create).transpose()?;
    let report = if let Some(target) = args.target()? {
        let team = match args.share.zip(args.meet.as_ref()) {
            Some((share, address)) => {
                Progress::Bench.say("Waiting for the other shares.");
                let terms =
                    format!("{} on {} nodes", serde_json::to_string(&settings)?, target.sql.len());
                Team::meet(share, address, &terms).await?
            }
            None => Team::alone(),
        };
        run::run(settings, target, team, Progress::Bench).await?
    } else {
        Progress::Bench.say("Starting a local cluster.");
        let bench = |target| run::run(settings, target, Team::alone(), Progress::Bench);
        Some(on_local_cluster(&args.shape(), bench).await?)
    };
    let Some(mut report) = report else {
        Progress::Bench.say("This share is done. The first has the report.");
        return Ok(ExitCode::SUCCESS);
    };
    report.add_windows(&args.review);
    _ = writeln!(std::io::stdout(), "{report}");
    if let Some(mut file) = json {
        writeln!(file, "{}", serde_json::to_string_pretty(&report)?)
            .context("writing the report")?;
    }
    report.draw(&args.review)?;
    Ok(exit_code(report.passed))
}

/// Runs `tidemark demo`. The exit code is success if every view matches the input.
pub async fn demo(args: DemoArgs) -> anyhow::Result<ExitCode> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from) as u64;
    let mut settings = Settings::of(Profile::Small, args.seconds);
    settings.offered_rows_per_s = settings.offered_rows_per_s.min(cores * DEMO_ROWS_PER_CORE_S);
    fn say(line: &str) {
        Progress::for_demo().say(line);
    }
    say("Starting a cluster of three nodes.");
    let shape = Shape::default();
    let report = on_local_cluster(&shape, |target: Target| {
        let Node { http, psql, password_file, .. } = &target.local[0];
        say(&format!("Watch it in a browser:  {http}"));
        say(&format!("Log in as tidemark, with the password in {}", password_file.display()));
        say(&format!("Connect while it runs:  psql '{psql}'"));
        run::run(settings, target, Team::alone(), Progress::for_demo())
    });
    let report = report.await?;
    let (views, rows) =
        (report.checked.views_checked, grouped(report.checked.view_rows_checked as u64));
    let is_right = views == workload::views(Profile::Small).len() && report.wrong_answers == 0;
    say(&format!("\n{}{}", report.headline(), report.complaints()));
    if is_right {
        say(&format!("All {views} views checked: their {rows} rows match the input."));
    } else {
        say(&format!(
            "The check FAILED: {views} views checked, {} wrong answers.",
            report.wrong_answers
        ));
    }
    Ok(exit_code(is_right))
}

fn exit_code(is_success: bool) -> ExitCode {
    if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Stops the cluster however the work ends, an interrupt included.
async fn on_local_cluster<F>(
    shape: &Shape,
    work: impl FnOnce(Target) -> F,
) -> anyhow::Result<Report>
where
    F: Future<Output = anyhow::Result<Option<Report>>>,
{
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut cluster = Cluster::spawn(shape)?;
    let result = async {
        tokio::select! {
            biased;
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
            result = async {
                let result = work(Target::local(cluster.nodes().await?)).await;
                let result = result.and_then(|report| report.context("the run has no report"));
                if !result.as_ref().is_ok_and(|report| report.valid) {
                    cluster.exits().inspect(|exits| eprintln!("{exits}"));
                }
                result
            } => result,
        }
    };
    let result = result.await;
    cluster.stop().await;
    result
}
