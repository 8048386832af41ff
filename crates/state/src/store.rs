//! One replica of a partition.
//!
//! The ledger's lock is held only for work in memory, so applying and reading never wait for the
//! disk. Everything that writes to the disk holds the upkeep's lock, and takes that one first.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_base::machine::{Checkpoint, StateMachine};
use tidemark_base::{ArrangementId, Attempt, Budget, Position, Result, codec, env, fs};

use crate::archive::{self, ARCHIVE_VERSIONS, Archive, KEEP_OPEN};
use crate::checkpoint::{self, Saved};
use crate::compaction::{Compaction, SIEVE_LAYERS, Site};
use crate::files::{DataFile, Files};
use crate::ledger::{Image, Ledger, Tip};
use crate::listing::Filling;
use crate::run::malformed;
use crate::scrub::Scrub;
use crate::spill::Spill;
use crate::version::{Versions, distinct_layers};
use crate::{Changes, Staged, StateRead, changes};

const MANIFEST: &str = "manifest";

/// A checkpoint rewrites about two attempts' worth of hot keys, so it waits for this many attempts
/// and this much log...
const CHECKPOINT_ATTEMPTS: usize = 24;
const CHECKPOINT_LOG_BYTES: usize = if cfg!(test) { 1000 } else { 64 << 20 };
/// ...unless one of these is reached first.
const MAX_LOG_BYTES: usize = 512 << 20;
const MAX_LOG_ENTRIES: u64 = 4096;
const MAX_CHECKPOINT_AGE: Duration = Duration::from_secs(60);
/// History is archived once this much has been logged, or else when it fills an archive.
const ARCHIVE_LOG_BYTES: usize = if cfg!(test) { 4000 } else { 2 << 20 };
/// If the log grows faster than this, the archives are many times the state and soon expire. They
/// are then neither scrubbed nor sent to another replica.
const BUSY_LOG_BYTES_PER_S: f64 = if cfg!(test) { 1e5 } else { 3e6 };
/// A burst counts as spread over at least this long.
const MIN_RATE_PERIOD: Duration = Duration::from_secs(15);

pub struct Store {
    ledger: Mutex<Ledger>,
    upkeep: Mutex<Upkeep>,
    durable_position: AtomicU64,
    stats: Mutex<Stats>,
    budget: Budget,
}

/// A store's figures, as of the last call to [`Store::maintain`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    pub versions: usize,
    /// The layers of the newest versions.
    pub layers: usize,
    pub disk_bytes: u64,
    /// Since the store was opened.
    pub written_bytes: u64,
}

struct Upkeep {
    files: Files,
    compaction: Compaction,
    spill: Spill,
    /// Where history goes.
    filling: Filling,
    /// The files that the manifest on disk may name.
    durable_files: Vec<Arc<DataFile>>,
    last_checkpoint: Mark,
    /// The ledger's total at the last call to `maintain`.
    logged_bytes: usize,
    /// The ledger's total when history was last archived.
    archived_bytes: usize,
}

impl Upkeep {
    fn new(files: Files, durable_files: Vec<Arc<DataFile>>, last_checkpoint: Mark) -> Self {
        let (compaction, spill, filling, logged_bytes, archived_bytes) = Default::default();
        Self {
            files,
            compaction,
            spill,
            filling,
            durable_files,
            last_checkpoint,
            logged_bytes,
            archived_bytes,
        }
    }

    /// What is worth checking of the checkpoint that a restart would open.
    fn saved(&self) -> Result<Option<Saved>> {
        let dir = &self.files.dir;
        let Some(manifest) = fs::read_if_present(&dir.join(MANIFEST))? else { return Ok(None) };
        let present = self.durable_files.iter().filter(|file| file.name.in_dir(dir).exists());
        let files = present.map(|file| (file.name, file.clone())).collect();
        self.lightened(Saved { manifest: manifest.into(), files }).map(Some)
    }

    fn lightened(&self, saved: Saved) -> Result<Saved> {
        let is_busy = self.last_checkpoint.bytes_per_s > BUSY_LOG_BYTES_PER_S;
        if is_busy { saved.without_archives() } else { Ok(saved) }
    }
}

/// How far the log had come at some time.
struct Mark {
    at: Instant,
    applied: Position,
    logged_bytes: usize,
    attempts: usize,
    /// From 0.75 to 1.25. It keeps a cluster's replicas from all saving in the same second.
    patience: f64,
    /// How fast the log had been growing.
    bytes_per_s: f64,
}

impl Mark {
    fn of(ledger: &Ledger) -> Self {
        let patience = 0.75 + (env::random() % 500) as f64 / 1000.0;
        let (logged_bytes, attempts) = (ledger.logged_bytes, ledger.attempts);
        let (at, applied) = (Instant::now(), ledger.applied());
        Self { at, applied, logged_bytes, attempts, patience, bytes_per_s: 0.0 }
    }

    fn next(&self, ledger: &Ledger) -> Self {
        let next = Self::of(ledger);
        let (passed, least) = ((next.at - self.at).as_secs_f64(), MIN_RATE_PERIOD.as_secs_f64());
        let earlier_bytes = self.bytes_per_s * (least - passed).max(0.0);
        let bytes = earlier_bytes + (next.logged_bytes - self.logged_bytes) as f64;
        Self { bytes_per_s: bytes / passed.max(least), ..next }
    }

    fn is_checkpoint_due(&self, ledger: &Ledger) -> bool {
        let passes = |count: usize, limit: usize| count as f64 >= limit as f64 * self.patience;
        let (bytes, entries) =
            (ledger.logged_bytes - self.logged_bytes, ledger.applied().0 - self.applied.0);
        (passes(bytes, CHECKPOINT_LOG_BYTES)
            && passes(ledger.attempts - self.attempts, CHECKPOINT_ATTEMPTS))
            || bytes >= MAX_LOG_BYTES
            || entries >= MAX_LOG_ENTRIES
            || (entries > 0 && self.at.elapsed() >= MAX_CHECKPOINT_AGE.mul_f64(self.patience))
    }
}

impl Store {
    /// Opens the store in `dir` at its last checkpoint, or makes an empty one. A node's stores may
    /// share one budget.
    pub fn open(dir: impl AsRef<Path>, budget: Budget) -> Result<Self> {
        let dir = dir.as_ref();
        fs::create_dir(dir)?;
        let mut files = Files::new(dir);
        let (mut image, mut durable_files) = (Image::default(), Vec::new());
        if let Some(manifest) = fs::read_if_present(&dir.join(MANIFEST))? {
            let (loaded, saved) = checkpoint::load(manifest.into(), &mut files, &budget)?;
            (image, durable_files) = (loaded, saved.files.into_values().collect());
        }
        files.remove_strays()?;
        let ledger = Ledger::new(image, &budget);
        let upkeep = Upkeep::new(files, durable_files, Mark::of(&ledger));
        Ok(Self {
            durable_position: ledger.applied().0.into(),
            ledger: Mutex::new(ledger),
            upkeep: Mutex::new(upkeep),
            stats: Mutex::default(),
            budget,
        })
    }

    /// A version, which may be the pending one. It stays readable for as long as it is held.
    ///
    /// Fails with `72000` if it has expired, or is not in the checkpoint that this replica started
    /// from.
    pub fn at(&self, version: Attempt) -> Result<Arc<dyn StateRead>> {
        Ok(self.ledger.lock().at(version)?)
    }

    /// Visits in order, from `start` on and while `visit` is true, at least the keys in which the
    /// second version differs from the first, which it was built on.
    pub fn changed_keys(
        &self,
        versions: [Attempt; 2],
        arrangement: ArrangementId,
        start: &[u8],
        visit: &mut dyn FnMut(&[u8]) -> bool,
    ) -> Result<()> {
        let [base, version] = versions.map(|version| self.ledger.lock().at(version));
        let [base, version] = [base?.narrow(arrangement)?, version?.narrow(arrangement)?];
        crate::diff::changed_keys([&base, &version], arrangement, start, visit)
    }

    /// Expires, merges, archives, checkpoints and spills, as each is due. Blocks; call it every
    /// second or so. The version that was current at `oldest`, and all later ones, stay readable.
    pub fn maintain(&self, oldest: Attempt) -> Result<()> {
        let upkeep = &mut *self.upkeep.lock();
        let expired = self.ledger.lock().expire(oldest);
        let shed = self.ledger.lock().shed();
        drop((expired, shed));
        let attempts = self.ledger.lock().attempts;
        // A step that fails, as on a full disk, must not hold up those that free something.
        let relieved_early = if self.budget.is_exceeded() { self.relieve(upkeep) } else { Ok(()) };
        let merged = self.merge(upkeep);
        let archived = self.archive(upkeep, Spill::is_due(&self.budget));
        let is_due = upkeep.last_checkpoint.is_checkpoint_due(&self.ledger.lock());
        let saved = if is_due { self.save(upkeep).map(drop) } else { Ok(()) };
        let relieved = self.relieve(upkeep);
        let collected = upkeep.files.collect();
        self.ledger.lock().maintained_attempts = attempts;
        let mut stats = self.stats.lock();
        (stats.disk_bytes, stats.written_bytes) =
            (upkeep.files.disk_bytes(), upkeep.files.written_bytes);
        relieved_early.and(merged).and(archived).and(saved).and(relieved).and(collected)
    }

    /// Checks the last checkpoint and every open layer on disk, and tells `pace` of the bytes that it
    /// reads. Blocks. Fails with `XX001` at the first damage.
    pub fn scrub(&self, pace: &dyn Fn(u64)) -> Result<()> {
        let saved = self.upkeep.lock().saved()?;
        let runs = saved.map_or(Ok(Vec::new()), |saved| saved.runs(&self.budget))?;
        let layers = self.ledger.lock().layers();
        let scrub = Scrub::new(layers.into_iter().filter_map(|layer| layer.extent()).chain(runs));
        scrub.run(pace)
    }

    pub fn tip(&self) -> Tip {
        self.ledger.lock().tip()
    }

    pub fn stats(&self) -> Stats {
        *self.stats.lock()
    }

    fn site<'a>(&'a self, files: &'a mut Files) -> Site<'a> {
        Site { ledger: &self.ledger, files, budget: &self.budget }
    }

    fn merge(&self, upkeep: &mut Upkeep) -> Result<()> {
        let logged_bytes = self.ledger.lock().logged_bytes;
        let new_bytes = logged_bytes - std::mem::replace(&mut upkeep.logged_bytes, logged_bytes);
        let mut site = self.site(&mut upkeep.files);
        site.sieve(SIEVE_LAYERS)?;
        upkeep.compaction.merge_tiers(&mut site, new_bytes)
    }

    /// Takes old versions out of memory. Unless that is urgent, it waits until they are worth a write.
    fn archive(&self, upkeep: &mut Upkeep, is_urgent: bool) -> Result<()> {
        let ledger = self.ledger.lock();
        let (count, logged_bytes) = (ledger.archivable(), ledger.logged_bytes);
        let is_large = logged_bytes - upkeep.archived_bytes >= ARCHIVE_LOG_BYTES;
        if count == 0 || !(is_urgent || is_large || count >= ARCHIVE_VERSIONS) {
            return Ok(());
        }
        let (mut history, newest) = ledger.history_and_newest();
        drop(ledger);
        history.values_mut().for_each(|version| *version = version.as_history());
        // The younger history is written too, so that a checkpoint does not have it all to write.
        archive::write_layers(&history, &newest, &mut upkeep.filling, &mut upkeep.files)?;
        let oldest: Vec<_> = history.into_iter().take(count).collect();
        for versions in oldest.chunks(ARCHIVE_VERSIONS) {
            let versions: Versions = versions.iter().cloned().collect();
            let archive =
                Archive::write(&versions, &mut upkeep.filling, &mut upkeep.files, &self.budget)?;
            self.ledger.lock().add_archive(archive);
        }
        upkeep.archived_bytes = logged_bytes;
        Ok(())
    }

    fn relieve(&self, upkeep: &mut Upkeep) -> Result<()> {
        let ledger = self.ledger.lock();
        let is_due = Spill::is_due(&self.budget);
        let layers = if is_due { ledger.layers() } else { Vec::new() };
        let (_, newest) = ledger.history_and_newest();
        let (archives, versions) = (ledger.archives(), ledger.version_count());
        drop(ledger);
        let keep_open = if is_due { Duration::ZERO } else { KEEP_OPEN };
        archives.iter().for_each(|archive| archive.close_if_unread_for(keep_open));
        let newest = distinct_layers(newest.values());
        let relieved = upkeep.spill.relieve(&mut upkeep.files, &self.budget, &layers, &newest);
        let mut stats = self.stats.lock();
        (stats.versions, stats.layers) = (versions, newest.len());
        relieved
    }

    fn save(&self, upkeep: &mut Upkeep) -> Result<(Position, Saved)> {
        // What is shadowed need not be written.
        self.site(&mut upkeep.files).sieve(2)?;
        self.archive(upkeep, true)?;
        upkeep.spill.close_file();
        upkeep.filling = Filling::default();
        let ledger = self.ledger.lock();
        let (image, mark) = (ledger.image(), upkeep.last_checkpoint.next(&ledger));
        drop(ledger);
        let position = image.progress.applied;
        let saved = checkpoint::save(image, &mut upkeep.files)?;
        self.commit(upkeep, &saved, mark)?;
        Ok((position, saved))
    }

    /// Makes a checkpoint, whose files are synced, the one that the store reopens at.
    fn commit(&self, upkeep: &mut Upkeep, saved: &Saved, mark: Mark) -> Result<()> {
        // After a failure either manifest may be the one on disk, so both keep their files.
        upkeep.durable_files.extend(saved.files.values().cloned());
        let path = upkeep.files.dir.join(MANIFEST);
        fs::sync_parent(&path)?;
        fs::write_atomically(&path, &saved.manifest)?;
        upkeep.durable_files = saved.files.values().cloned().collect();
        self.durable_position.store(mark.applied.0, SeqCst);
        upkeep.last_checkpoint = mark;
        Ok(())
    }
}

impl StateMachine for Store {
    fn apply(&self, position: Position, entry: Bytes) -> Bytes {
        let opened = (!entry.is_empty()).then(|| changes::open_entry(&entry));
        // Copying an attempt's runs takes long enough to hold up every read, so it has no lock.
        let last = opened.as_ref().and_then(|opened| opened.as_ref().ok());
        let chunks = last.and_then(|(header, chunk)| self.ledger.lock().ended_by(header, chunk));
        let changes = chunks.as_ref().and_then(|chunks| Changes::from_chunks(chunks).ok());
        let mut ledger = self.ledger.lock();
        ledger.set_applied(position);
        match opened {
            None => Bytes::new(),
            Some(Ok((header, chunk))) => codec::encode(&ledger.stage(header, chunk, changes)),
            Some(Err(error)) => {
                tracing::error!(%position, %error, "an entry of view state is unreadable");
                codec::encode(&Staged::Incomplete)
            }
        }
    }

    /// Indexes and open chunks never spill, so only what the next `maintain` will meet counts.
    fn is_full(&self) -> bool {
        self.budget.is_overrun() && self.ledger.lock().unmaintained_attempts() > 1
    }

    fn durable_position(&self) -> Position {
        Position(self.durable_position.load(SeqCst))
    }

    fn checkpoint(&self) -> Result<Checkpoint> {
        let upkeep = &mut *self.upkeep.lock();
        let (position, saved) = self.save(upkeep)?;
        let Saved { manifest, files } = upkeep.lightened(saved)?;
        let paths = files.keys().map(|name| name.in_dir(&upkeep.files.dir)).collect();
        Ok(Checkpoint { position, manifest, files: paths, hold: Some(Arc::new(files)) })
    }

    fn restore(&self, checkpoint: Checkpoint) -> Result<()> {
        let upkeep = &mut *self.upkeep.lock();
        for name in checkpoint::file_names(&checkpoint.manifest)? {
            let target = name.in_dir(&upkeep.files.dir);
            let source =
                checkpoint.files.iter().find(|path| path.file_name() == target.file_name());
            upkeep.files.forget_spare(name);
            std::fs::rename(source.ok_or_else(|| malformed("a checkpoint lacks a file"))?, target)?;
        }
        let (image, saved) =
            checkpoint::load(checkpoint.manifest, &mut upkeep.files, &self.budget)?;
        // Damage must not spread by repair.
        Scrub::new(saved.runs(&self.budget)?).run(&|_| ())?;
        let ledger = Ledger::new(image, &self.budget);
        self.commit(upkeep, &saved, Mark::of(&ledger))?;
        (upkeep.compaction, upkeep.spill, upkeep.filling) = Default::default();
        (upkeep.logged_bytes, upkeep.archived_bytes) = (0, 0);
        let _replaced = std::mem::replace(&mut *self.ledger.lock(), ledger);
        Ok(())
    }
}
