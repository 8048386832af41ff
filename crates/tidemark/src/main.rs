//! The `tidemark` command. `docs/commands.md` is its manual.

mod admin;
mod allocator;
mod credentials;
mod files;
mod lock;
mod machine;
mod node;
mod process;
mod up;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: allocator::Chosen = allocator::Chosen;

#[derive(Parser)]
#[command(name = "tidemark", version, about)]
enum Command {
    /// Streams meter readings into a local cluster, keeps 150 views fresh, and checks them.
    Demo(tidemark_bench::DemoArgs),
    /// Runs a cluster on this machine until it is interrupted.
    Up(up::Args),
    /// Runs one node of a cluster.
    Node(node::Args),
    /// Founds a cluster, once, on running nodes.
    Init(admin::InitArgs),
    /// Shows the health of a cluster.
    Status(admin::StatusArgs),
    /// Goes on without nodes that are lost for good, where they leave a group no majority.
    Recover(admin::RecoverArgs),
    /// Loads files of CSV, JSON Lines or Parquet into a table. Safe to run again.
    Load(files::load::Args),
    /// Writes the result of a query to a file of CSV or Parquet.
    Export(files::export::Args),
    /// Measures freshness and cost under a fixed workload, and checks the answers.
    Bench(Box<tidemark_bench::Args>),
}

fn main() -> ExitCode {
    run(Command::parse()).unwrap_or_else(|error| {
        process::warn(format_args!("{error:#}"));
        ExitCode::FAILURE
    })
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    process::raise_file_limit();
    let one_thread = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    let all_threads = tokio::runtime::Runtime::new;
    match command {
        Command::Demo(args) => return all_threads()?.block_on(tidemark_bench::demo(args)),
        Command::Bench(args) => return all_threads()?.block_on(tidemark_bench::run(*args)),
        Command::Up(args) => one_thread()?.block_on(up::run(args))?,
        Command::Load(args) => files::load::run(args, &one_thread()?)?,
        Command::Export(args) => one_thread()?.block_on(files::export::run(args))?,
        Command::Node(args) => node::run(args)?,
        Command::Init(args) => one_thread()?.block_on(admin::init(args))?,
        Command::Recover(args) => one_thread()?.block_on(admin::recover(args))?,
        Command::Status(args) => one_thread()?.block_on(admin::status(args))?,
    }
    Ok(ExitCode::SUCCESS)
}
