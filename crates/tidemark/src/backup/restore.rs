//! `tidemark restore`: any node can load any file, any number of times.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tidemark_backup::{
    AdoptLoads, BeginRestore, BeginTable, Contents, EndTier, FindRestored, FinishRestore,
    FinishTable, LoadFile, Restoring, RoomForFiles, is_old, newest_in, views_over,
};
use tidemark_base::release::{self, Since};
use tidemark_base::{Code, RelationId, Timestamp};
use tidemark_catalog::access::load_id;
use tidemark_catalog::{Catalog, Relation};
use tidemark_net::{Net, Request};
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};
use tokio::time::sleep;

use super::manifest::{Entry, Manifest};
use super::place::{Place, PlaceArgs};
use super::series::Series;
use super::{Jobs, Progress, is_passing};
use crate::admin::Target;
use crate::process::say;

/// A call is given up once it has failed for this long on a cluster that has answered before.
const PATIENCE: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(200);
const MAX_NAME_BYTES: usize = 63;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: PlaceArgs,
    /// Which of the place's backups [default: the newest]
    #[arg(long, value_name = "N")]
    number: Option<u32>,
    /// Only lists the place's backups. Needs no cluster
    #[arg(long, conflicts_with_all = ["number", "check", "table"])]
    list: bool,
    /// Restores only this table, into a cluster that may be in use
    #[arg(long, value_name = "NAME", conflicts_with = "check")]
    table: Option<String>,
    /// Gives that table another name
    #[arg(long = "as", value_name = "NAME", requires = "table", value_parser = parse_name)]
    new_name: Option<String>,
    /// Also creates the views that read that table
    #[arg(long, requires = "table", conflicts_with = "new_name")]
    with_views: bool,
    /// Only reads the whole backup and checks it. Needs no cluster
    #[arg(long)]
    check: bool,
    /// Lets views be filled from the rows that have not expired: with --with-views, or so that the cluster keeps its number of partitions
    #[arg(long)]
    forget_expired: bool,
    #[command(flatten)]
    jobs: Jobs,
    #[command(flatten)]
    target: Target,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let place = Place::open(&args.place)?;
    let series = Series::list(&place).await?;
    if args.list && series.numbers().next().is_some() {
        for number in series.numbers() {
            let manifest = series.read_if_sound(number).await?;
            manifest.inspect(|manifest| say(format_args!("{number}: {manifest}")));
        }
        return Ok(());
    }
    let mut manifest = series.read(args.number).await?;
    let table = args.table.as_deref().map(|name| narrow(&mut manifest, name)).transpose()?;
    manifest.files.iter().try_for_each(|file| series.check(file))?;
    if args.check {
        let files = stream::iter(&manifest.files).map(|file| file.read(&place));
        files.buffer_unordered(args.jobs.in_all(1)).try_for_each(async |_| Ok(())).await?;
        say(format_args!("the backup is whole: {manifest}"));
        return Ok(());
    }
    let (addresses, secret) = args.target.resolve()?;
    let mut nodes =
        Nodes { net: Net::client(&secret), addresses, rooms: Vec::new(), turn: 0.into() };
    if manifest.format > release::in_force() || table.is_some() {
        // Any answer tells the cluster's version.
        nodes.call(Duration::ZERO, || RoomForFiles).await.context("cannot restore")?;
        release::require(manifest.format, "this backup")?;
    }
    find_ages(&mut manifest, &place, args.jobs.in_all(1)).await?;
    if let Some(table) = table {
        return restore_table(nodes, (&place, &manifest), &table, &args).await;
    }
    let (outline, may_forget) = (&manifest.outline, args.forget_expired);
    let begin = || BeginRestore { outline: outline.clone(), may_forget };
    let restoring = nodes.call(Duration::ZERO, begin).await.context("cannot restore")?;
    let Restoring { carries_state, is_loaded, .. } = restoring;
    nodes.turn_to(restoring.nodes);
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

fn parse_name(name: &str) -> anyhow::Result<String> {
    ensure!((1..=MAX_NAME_BYTES).contains(&name.len()), "a name has 1 to {MAX_NAME_BYTES} bytes");
    Ok(name.into())
}

/// Leaves a backup only the files of one table and of the loads, and returns that table.
fn narrow(manifest: &mut Manifest, name: &str) -> anyhow::Result<Arc<Relation>> {
    ensure!(
        manifest.outline.cluster.is_some(),
        "a backup of an earlier release can only be restored whole"
    );
    let table = manifest.outline.catalog.find(name).context("it is not in the backup")?.clone();
    ensure!(!table.is_view(), "{name} is a view; name its table, with --with-views");
    let ledgers = manifest.outline.catalog.live().filter(|it| it.is_sound_load_ledger());
    let wanted = Vec::from_iter(ledgers.chain([&table]).map(|it| Contents::Table(it.id)));
    // Its tiers have only expired rows, which the new table would not know for such.
    manifest.files.retain(|file| wanted.contains(&file.contents));
    Ok(table)
}

async fn restore_table(
    mut nodes: Nodes,
    (place, manifest @ Manifest { outline, .. }): (&Place, &Manifest),
    old: &Relation,
    args: &Args,
) -> anyhow::Result<()> {
    let name = args.new_name.as_ref().unwrap_or(&old.name);
    let keeps_history = args.with_views && !args.forget_expired;
    let begin = || BeginTable {
        outline: outline.clone(),
        table: old.id,
        name: name.clone(),
        keeps_history,
    };
    let (since, mut found) = (Since::require("restoring one table")?, None);
    if args.with_views {
        let find = || FindRestored { outline: outline.clone(), table: old.id, since };
        found = nodes.call(Duration::ZERO, find).await.context("cannot restore")?;
    }
    let is_loaded = found.is_some();
    let (table, addresses) = match found {
        Some(found) => found,
        None => nodes.call(Duration::ZERO, begin).await.context("cannot restore")?,
    };
    nodes.turn_to(addresses);
    if is_loaded {
        say(format_args!(
            "{name} was restored from this backup before; only its views are created"
        ));
    } else {
        say(format_args!("restoring {name} as of epoch {} from {place}", outline.epoch));
        let loaded = load_table(&nodes, (place, manifest), (old, table), &args.jobs).await;
        loaded.context("the restore is unfinished; run it again, or drop the table")?;
    }
    let views = if args.with_views { views_over(&outline.catalog, old.id) } else { Vec::new() };
    let rows = manifest.table_rows().get(&old.id).copied().unwrap_or(0);
    let finish = || FinishTable {
        rows: Some(rows),
        outline: outline.clone(),
        old: old.id,
        new: table,
        with_views: args.with_views,
        keeps_history,
    };
    let failures = nodes.call(PATIENCE, finish).await.context("cannot finish the restore")?;
    let views = views.len() - failures.len();
    if is_loaded {
        say(format_args!("restored {views} views over {name}, and none of its rows"));
    } else {
        say(format_args!("restored {name} with {rows} rows, and {views} views"));
    }
    ensure!(failures.is_empty(), "{}", failures.iter().join("\n"));
    Ok(())
}

/// Earlier releases did not list a file's newest time. It matters to streams whose rows go cold.
async fn find_ages(manifest: &mut Manifest, place: &Place, jobs: usize) -> anyhow::Result<()> {
    let catalog = &manifest.outline.catalog;
    let unknown = manifest.files.iter_mut().filter(|it| it.newest.is_none()).filter_map(|file| {
        let stream = catalog.get(file.table()?).ok()?;
        Some((stream.cold_after.and(stream.time_column)?, file))
    });
    let find = async |(column, file): (usize, &mut Entry)| {
        file.newest = newest_in(file.read(place).await?, column);
        Ok(())
    };
    stream::iter(unknown).map(Ok).try_for_each_concurrent(jobs, find).await
}

/// Files with their numbers. Older rows come first, since no row goes cold before one that was saved earlier.
/// A region's files have much the same homes, so otherwise each share's first goes before any second.
fn in_order(files: &[Entry]) -> Vec<(u32, &Entry)> {
    let mut files: Vec<_> = (0..).zip(files).collect();
    files.sort_by_key(|(_, file)| (file.newest, file.path.rsplit('-').next()));
    files
}

/// Loads some of those. The ones whose rows can go cold are all saved before any other overtakes them.
async fn load_old_first(
    files: Vec<(u32, &Entry)>,
    (catalog, jobs): (&Catalog, usize),
    load_file: impl AsyncFn((u32, &Entry)) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let now = Timestamp::now();
    let is_due = |file: &Entry| Some(is_old(catalog.get(file.table()?).ok()?, file.newest?, now));
    let (old, others): (Vec<_>, _) = files.into_iter().partition(|it| is_due(it.1) == Some(true));
    for files in [old, others] {
        stream::iter(files).map(Ok).try_for_each_concurrent(jobs, |it| load_file(it)).await?;
    }
    Ok(())
}

async fn load_table(
    nodes: &Nodes,
    (place, Manifest { outline, files, .. }): (&Place, &Manifest),
    (old, table): (&Relation, RelationId),
    jobs: &Jobs,
) -> anyhow::Result<()> {
    let (backup, contents, progress) = (outline.id, Contents::Table(table), Progress::start());
    let load_file = async |(number, file): (u32, &Entry)| {
        let of = outline.catalog.get(file.table().unwrap_or(old.id))?;
        if of.id == old.id {
            let request = |parquet| LoadFile { backup, number, contents, is_alone: true, parquet };
            nodes.load((place, file), request).await?;
        } else {
            let since = Since::require("restoring one table")?;
            let request = |parquet| {
                let (ledger, load_id) = (Relation::clone(of), load_id(old.oid(), old.truncations));
                AdoptLoads { backup, number, ledger, load_id, table, parquet, since }
            };
            nodes.load((place, file), request).await?;
        }
        progress.add(file);
        anyhow::Ok(())
    };
    let jobs = jobs.in_all(nodes.addresses.len());
    load_old_first(in_order(files), (&outline.catalog, jobs), load_file).await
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
        let (contents, is_alone) = (file.contents, false);
        let request = |parquet| LoadFile { backup, number, contents, is_alone, parquet };
        nodes.load((place, file), request).await.map(|()| progress.add(file))
    };
    let mut files = in_order(&manifest.files);
    files.retain(|(_, file)| is_wanted(file));
    for (tier, ended) in (0..).zip(manifest.outline.catalog.restored_tiers(with_state)) {
        let own = files
            .extract_if(.., |(_, it)| matches!(it.contents, Contents::Tier(_, of) if of == tier));
        stream::iter(own).map(Ok).try_for_each_concurrent(jobs, &load_file).await?;
        if let Some(ended) = ended {
            nodes.call(PATIENCE, || EndTier(backup, ended as u32)).await?;
        }
    }
    load_old_first(files, (&manifest.outline.catalog, jobs), load_file).await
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
    fn turn_to(&mut self, addresses: Vec<String>) {
        self.rooms = addresses.iter().map(|_| OnceCell::new()).collect();
        self.addresses = addresses;
    }

    async fn load<R: Request<Reply = ()>>(
        &self,
        (place, file): (&Place, &Entry),
        request: impl Fn(Bytes) -> R,
    ) -> anyhow::Result<()> {
        let parquet = file.read(place).await?;
        let loaded = self.send(PATIENCE, file.bytes, || request(parquet.clone())).await;
        loaded.with_context(|| format!("cannot load {}", file.path))
    }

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
