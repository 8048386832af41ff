//! A region on disk: a `manifest` that names one tail file, the segments, the files of names
//! and the pages of cold objects.
//!
//! Files are synced before the manifest that names them replaces the last one, and are deleted only
//! after a manifest without them has. A crash therefore leaves a whole checkpoint, and perhaps some
//! files that nothing names, which the next start removes.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::machine::{Checkpoint, KnownFile};
use tidemark_base::{Code, Error, Position, RegionId, RelationId, Result, Set, codec, fs};

use crate::cold::PAGE_EXTENSION;
use crate::expiry::Expired;
use crate::file::{Caching, OwnedFile};
use crate::name_file::{self, NameFile, NameFileInfo};
use crate::region::{Disk, Region};
use crate::segment::{self, Info, Segment};
use crate::survey::LazySurvey;
use crate::tail::Tail;

pub(crate) const MANIFEST: &str = "manifest";
const TAIL_EXTENSION: &str = "tail";
/// A checkpoint copies the writes that are not flushed. They pile up while epochs are late, and copying
/// them after each flush would make epochs later still. So a large tail is saved only now and then.
const LARGE_TAIL_BYTES: usize = 4 << 20;
const LARGE_TAIL_EVERY: Duration = Duration::from_secs(20);

/// The segments of a region. Cloned on each change, so that readers need no lock.
#[derive(Clone, Debug, Default)]
pub struct Segments {
    /// Each table's, in log order. None is empty.
    pub tables: BTreeMap<RelationId, Vec<Arc<Segment>>>,
    /// The dropped tables that have lost rows here, and so cannot be scanned.
    pub purged: BTreeSet<RelationId>,
    /// For each stream that retention has taken rows from.
    pub(crate) expired: BTreeMap<RelationId, Expired>,
    pub(crate) survey: LazySurvey,
}

impl Segments {
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.tables.values().flatten()
    }

    /// Those in which no read has found damage.
    fn sound(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.iter().filter(|segment| !segment.is_damaged.load(SeqCst))
    }

    pub fn remove(&mut self, is_dead: impl Fn(&Arc<Segment>) -> bool) {
        self.tables.retain(|_, own| {
            own.retain(|segment| !is_dead(segment));
            !own.is_empty()
        });
    }

    pub fn push(&mut self, segment: Segment) {
        self.tables.entry(segment.info.table).or_default().push(Arc::new(segment));
    }
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    region: RegionId,
    position: Position,
    tail: String,
    segments: Vec<(String, Info)>,
    purged: BTreeSet<RelationId>,
    expired: BTreeMap<RelationId, Expired>,
    #[serde(default, deserialize_with = "tidemark_base::codec::since_2")]
    names: Vec<(String, NameFileInfo)>,
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    pages: Vec<String>,
}

/// The files of one checkpoint, which stay on disk while it lives.
pub struct Saved {
    region: RegionId,
    pub position: Position,
    tail: OwnedFile,
    pub segments: Arc<Segments>,
    names: Vec<Arc<NameFile>>,
    pages: Vec<Arc<OwnedFile>>,
    at: Instant,
}

impl Saved {
    /// Writes the tail's file. The checkpoint counts once it is [committed](Self::commit).
    pub fn write(
        dir: &Path,
        region: RegionId,
        tail: &Tail,
        segments: Arc<Segments>,
    ) -> Result<Self> {
        let file = OwnedFile::create(dir, TAIL_EXTENSION, &codec::encode(tail), Caching::Keep)?;
        Ok(Self::of(region, tail, file, segments))
    }

    fn of(region: RegionId, tail: &Tail, file: OwnedFile, segments: Arc<Segments>) -> Self {
        let (names, pages, at) = (tail.dedup.files.clone(), tail.page_files(), Instant::now());
        Self { region, position: tail.applied, tail: file, segments, names, pages, at }
    }

    /// Reads the checkpoint in `dir`, if there is one, and removes the files that it does not name.
    pub fn load(dir: &Path, region: RegionId) -> Result<Option<(Self, Tail)>> {
        let path = dir.join(MANIFEST);
        let in_file = |error: Error| error.code.error(format!("{}: {error}", path.display()));
        let Some(manifest) =
            fs::read_if_present(&path).map_err(|error| fs::read_error(&path, error))?
        else {
            return remove_strays(dir, &BTreeSet::new()).map(|()| None);
        };
        let manifest = codec::decode(&manifest).map_err(in_file)?;
        let (saved, tail) =
            Self::open(region, manifest, |name, _| Ok(OwnedFile::listed(dir, name)))?;
        for segment in saved.segments.iter() {
            let file = &segment.file;
            let bytes = file.path().metadata().map_err(|error| file.read_error(error))?.len();
            if bytes != segment.info.file_bytes() {
                return Err(file.corrupted("its size has changed"));
            }
        }
        remove_strays(dir, &saved.files().map(OwnedFile::path).collect())?;
        Ok(Some((saved, tail)))
    }

    /// Moves in and checks another replica's files. Damage must not spread by repair.
    /// Those that are links to this replica's `own` are left to the scrub, as they were before.
    pub fn adopt(
        dir: &Path,
        region: RegionId,
        checkpoint: &Checkpoint,
        own: &Segments,
    ) -> Result<(Self, Tail)> {
        let files: BTreeMap<_, _> =
            checkpoint.files.iter().map(|path| (path.file_name(), path)).collect();
        let adopt = |name: &str, extension: &str| match files.get(&Some(OsStr::new(name))) {
            Some(source) => OwnedFile::adopt(dir, extension, source),
            None => Err(Code::CORRUPTED.error(format!("the checkpoint lacks the file {name}"))),
        };
        let (saved, tail) = Self::open(region, codec::decode(&checkpoint.manifest)?, adopt)?;
        let own: BTreeSet<_> = own.sound().filter_map(|segment| segment.file.inode()).collect();
        let is_new = |it: &&Arc<Segment>| !it.file.inode().is_some_and(|it| own.contains(&it));
        saved.segments.iter().filter(is_new).try_for_each(Segment::verify)?;
        Ok((saved, tail))
    }

    /// The segments that another replica's manifest names, and which of `own` are the same.
    pub fn recognize(manifest: &Bytes, own: &Segments) -> Result<Vec<KnownFile>> {
        let own: BTreeMap<_, _> = own.sound().map(|it| (it.info.fingerprint(), it)).collect();
        let known = |(name, info): (String, Info)| {
            let fingerprint = info.fingerprint();
            let own = own.get(&fingerprint).map(|segment| segment.file.path().to_owned());
            KnownFile { name, fingerprint, own }
        };
        Ok(codec::decode::<Manifest>(manifest)?.segments.into_iter().map(known).collect())
    }

    fn open(
        region: RegionId,
        manifest: Manifest,
        file: impl Fn(&str, &str) -> Result<OwnedFile>,
    ) -> Result<(Self, Tail)> {
        if manifest.region != region {
            let message = format!("region {region} has the files of region {}", manifest.region);
            return Err(Code::CORRUPTED.error(message));
        }
        let (purged, expired) = (manifest.purged, manifest.expired);
        let mut segments = Segments { purged, expired, ..Segments::default() };
        for (name, info) in manifest.segments {
            segments.push(Segment::new(info, file(&name, segment::EXTENSION)?));
        }
        let mut names = Vec::new();
        for (name, info) in manifest.names {
            // Damage that a look-up meets stops the replica, so it is better found here.
            let opened = NameFile::open(file(&name, name_file::EXTENSION)?, info)?;
            opened.verify()?;
            names.push(Arc::new(opened));
        }
        let pages = manifest.pages.iter().map(|name| file(name, PAGE_EXTENSION).map(Arc::new));
        let pages = pages.collect::<Result<Vec<_>>>()?;
        pages.iter().try_for_each(|page| verify_sealed(page))?;
        let file = file(&manifest.tail, TAIL_EXTENSION)?;
        let contents = std::fs::read(file.path()).map_err(|error| file.read_error(error))?;
        let mut tail: Tail = codec::decode(&contents).map_err(|error| file.corrupted(error))?;
        if tail.applied != manifest.position {
            return Err(file.corrupted("it belongs to another checkpoint"));
        }
        tail.recount();
        tail.dedup.attach(names);
        tail.attach_pages(&pages);
        Ok((Self::of(region, &tail, file, Arc::new(segments)), tail))
    }

    /// Makes this the checkpoint that `dir` opens at, and releases the files of the one before.
    pub fn commit(&self, dir: &Path, previous: Option<&Self>) -> Result<()> {
        let path = dir.join(MANIFEST);
        fs::sync_parent(&path)?;
        // If the next step fails, either manifest may be the one on disk, so both keep their files.
        self.files().for_each(|file| file.set_listed(true));
        fs::write_atomically(&path, &self.manifest())?;
        // A file has one handle, and those are much quicker to compare than paths.
        let kept: Set<_> = self.files().map(std::ptr::from_ref).collect();
        let old = previous.into_iter().flat_map(Self::files);
        old.filter(|file| !kept.contains(&std::ptr::from_ref(*file)))
            .for_each(|file| file.set_listed(false));
        Ok(())
    }

    /// Checks the files that are seldom read: the manifest in `dir`, the tail's, and the pages.
    pub fn verify(&self, dir: &Path) -> Result<()> {
        verify_sealed(&OwnedFile::listed(dir, MANIFEST))?;
        self.sealed_files().try_for_each(verify_sealed)
    }

    fn sealed_files(&self) -> impl Iterator<Item = &OwnedFile> {
        self.pages.iter().map(Arc::as_ref).chain([&self.tail])
    }

    pub fn share(self: &Arc<Self>) -> Checkpoint {
        Checkpoint {
            position: self.position,
            manifest: self.manifest(),
            files: self.files().map(|file| file.path().to_owned()).collect(),
            hold: Some(self.clone()),
        }
    }

    fn files(&self) -> impl Iterator<Item = &OwnedFile> {
        let names = self.names.iter().map(|names| &names.file);
        self.segments.iter().map(|segment| &segment.file).chain(names).chain(self.sealed_files())
    }

    fn manifest(&self) -> Bytes {
        codec::encode(&Manifest {
            region: self.region,
            position: self.position,
            tail: self.tail.name(),
            segments: self.segments.iter().map(|s| (s.file.name(), s.info.clone())).collect(),
            purged: self.segments.purged.clone(),
            expired: self.segments.expired.clone(),
            names: self.names.iter().map(|names| (names.file.name(), names.info)).collect(),
            pages: self.pages.iter().map(|file| file.name()).collect(),
        })
    }
}

impl Region {
    /// Saves a checkpoint, or leaves that to a later round of upkeep. The log has everything meanwhile.
    pub(crate) fn save_soon(&self, disk: &mut Disk) -> Result<()> {
        let unflushed = self.contents.lock().tail.size_through(Position(u64::MAX));
        let can_wait = unflushed.memory_bytes > LARGE_TAIL_BYTES
            && disk.saved.as_ref().is_some_and(|saved| saved.at.elapsed() < LARGE_TAIL_EVERY);
        if can_wait { Ok(()) } else { self.save(disk).map(drop) }
    }

    /// Whether a checkpoint would let segments go, which only the last one still names.
    pub fn has_files_to_free(&self) -> bool {
        let bytes = |it: &Segments| it.iter().map(|it| it.info.file_bytes()).sum::<u64>();
        let disk = self.disk.lock();
        disk.saved.as_ref().is_some_and(|saved| bytes(&saved.segments) > bytes(&self.segments()))
    }
}

fn verify_sealed(file: &OwnedFile) -> Result<()> {
    let contents = file.on_disk()?.read_all().map_err(|error| file.read_error(error))?;
    codec::unseal(&contents).map(drop).map_err(|error| file.corrupted(error))
}

fn remove_strays(dir: &Path, listed: &BTreeSet<&Path>) -> Result<()> {
    for entry in dir.read_dir()? {
        let path = entry?.path();
        let ours = [TAIL_EXTENSION, segment::EXTENSION, name_file::EXTENSION, PAGE_EXTENSION];
        let is_ours = path.extension().is_some_and(|own| ours.iter().any(|it| own == *it));
        if is_ours && !listed.contains(path.as_path()) {
            std::fs::remove_file(path)?;
        }
    }
    Ok(())
}
