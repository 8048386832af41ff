//! `tidemark restore`: any node can load any file, any number of times.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_base::Code;
use tidemark_net::{Net, Request};
use tidemark_node::backup::{
    BeginRestore, Contents, EndTier, FinishRestore, LoadFile, Restoring, RoomForFiles,
};
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};
use tokio::time::sleep;

use super::manifest::{Entry, Manifest};
use super::place::{Place, PlaceArgs};
use super::{Jobs, Progress, is_passing};
use crate::admin::Target;
use crate::process::say;

/// A call is given up once it has failed for this long on a cluster that has answered before.
const PATIENCE: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: PlaceArgs,
    /// Only reads the whole backup and checks it. Needs no cluster
    #[arg(long)]
    check: bool,
    /// If the cluster has another number of partitions, keeps it, and fills the views from the rows that have not expired
    #[arg(long)]
    forget_expired: bool,
    #[command(flatten)]
    jobs: Jobs,
    #[command(flatten)]
    target: Target,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let place = Place::open(&args.place)?;
    let manifest = Manifest::read(&place).await?;
    if args.check {
        let files = stream::iter(&manifest.files).map(|file| file.read(&place));
        files.buffer_unordered(args.jobs.in_all(1)).try_for_each(async |_| Ok(())).await?;
        say(format_args!("the backup is whole: {manifest}"));
        return Ok(());
    }
    let (addresses, secret) = args.target.resolve()?;
    let (outline, may_forget) = (&manifest.outline, args.forget_expired);
    let mut nodes =
        Nodes { net: Net::client(&secret), addresses, rooms: Vec::new(), turn: 0.into() };
    let begin = || BeginRestore { outline: outline.clone(), may_forget };
    let restoring = nodes.call(Duration::ZERO, begin).await.context("cannot restore")?;
    let Restoring { carries_state, is_loaded, .. } = restoring;
    nodes.rooms = restoring.nodes.iter().map(|_| OnceCell::new()).collect();
    nodes.addresses = restoring.nodes;
    if is_loaded {
        say("the cluster was restored from this backup before; nothing is loaded again");
    } else {
        say(format_args!("restoring epoch {} from {place}", outline.epoch));
        let jobs = args.jobs.in_all(nodes.addresses.len());
        let loaded = load(&nodes, &place, &manifest, carries_state, jobs).await;
        loaded.context("the restore is unfinished; run it again to go on")?;
    }
    if !carries_state && !outline.catalog.cohorts.is_empty() {
        say("the views are filled from the restored rows");
    }
    let (backup, rows, settings) = (outline.id, manifest.table_rows(), &outline.settings);
    let finish = || FinishRestore { backup, rows: rows.clone(), settings: settings.clone() };
    nodes.call(PATIENCE, finish).await.context("cannot finish the restore")?;
    say(format_args!("restored {manifest}"));
    Ok(())
}

async fn load(
    nodes: &Nodes,
    place: &Place,
    manifest: &Manifest,
    with_state: bool,
    jobs: usize,
) -> anyhow::Result<()> {
    let (backup, progress) = (manifest.outline.id, Progress::start());
    let is_wanted = |file: &Entry| with_state || !matches!(file.contents, Contents::State(_));
    let load_file = async |(number, file): (u32, &Entry)| {
        let (contents, parquet) = (file.contents, file.read(place).await?);
        let request = || LoadFile { backup, number, contents, parquet: parquet.clone() };
        let loaded = nodes.send(PATIENCE, file.bytes, request).await;
        loaded.with_context(|| format!("cannot load {}", file.path)).map(|()| progress.add(file))
    };
    // A region's files have much the same homes, so each share's first goes before any second.
    let mut files: Vec<_> = (0..).zip(&manifest.files).filter(|(_, it)| is_wanted(it)).collect();
    files.sort_by_key(|(_, file)| file.path.rsplit('-').next());
    for tier in 0..manifest.outline.catalog.tiers().len() as u32 {
        let own = files
            .extract_if(.., |(_, it)| matches!(it.contents, Contents::Tier(_, of) if of == tier));
        stream::iter(own).map(Ok).try_for_each_concurrent(jobs, &load_file).await?;
        nodes.call(PATIENCE, || EndTier(backup, tier)).await?;
    }
    stream::iter(files).map(Ok).try_for_each_concurrent(jobs, &load_file).await
}

/// Keeps the files that one node has been sent within its memory.
struct Room {
    kib: u32,
    free: Semaphore,
}

impl Room {
    fn new(bytes: u64) -> Self {
        let kib = (bytes >> 10).clamp(1, u32::MAX.into()) as u32;
        Self { kib, free: Semaphore::new(kib as usize) }
    }

    async fn take(&self, bytes: u64) -> SemaphorePermit<'_> {
        let kib = bytes.div_ceil(1 << 10).min(self.kib.into()) as u32;
        self.free.acquire_many(kib).await.expect("it is never closed")
    }
}

struct Nodes {
    net: Net,
    addresses: Vec<String>,
    /// By address, once the restore has begun.
    rooms: Vec<OnceCell<Room>>,
    turn: Cell<usize>,
}

impl Nodes {
    async fn call<R: Request>(
        &self,
        patience: Duration,
        request: impl Fn() -> R,
    ) -> tidemark_base::Result<R::Reply> {
        self.send(patience, 0, request).await
    }

    /// Tries the nodes in turn, each at least once, while their failures may pass.
    async fn send<R: Request>(
        &self,
        patience: Duration,
        file_bytes: u64,
        request: impl Fn() -> R,
    ) -> tidemark_base::Result<R::Reply> {
        let (mut failing_since, count) = (None, self.addresses.len());
        let (first, mut tries) = (self.turn.replace(self.turn.get() + 1), 0);
        loop {
            let at = (first + tries) % count;
            let error = match self.send_to(at, file_bytes, request()).await {
                Err(error) if is_passing(&error) || error.code == Code::OUT_OF_MEMORY => error,
                outcome => return outcome,
            };
            tries += 1;
            if tries >= count {
                if failing_since.get_or_insert_with(Instant::now).elapsed() >= patience {
                    return Err(error);
                }
                sleep(PAUSE).await;
            }
        }
    }

    async fn send_to<R: Request>(
        &self,
        at: usize,
        file_bytes: u64,
        request: R,
    ) -> tidemark_base::Result<R::Reply> {
        let node = &self.addresses[at];
        let ask = async || self.net.call_address(node, RoomForFiles).await.map(Room::new);
        let _room = match file_bytes {
            0 => None,
            _ => Some(self.rooms[at].get_or_try_init(ask).await?.take(file_bytes).await),
        };
        self.net.call_address(node, request).await
    }
}
