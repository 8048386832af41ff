//! History on disk. An archive is a stretch of old versions, of which memory holds only the names.
//!
//! Reading one opens its listing, and then the layers of just the arrangement that is read. They
//! stay open while reads keep coming.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, Attempt, Budget, Reservation, Result, codec};

use crate::files::{Extent, FileName, Files};
use crate::layer::{Layer, Origin};
use crate::listing::{Filling, Listing, Location, Named};
use crate::run::malformed;
use crate::version::{Narrow, Version, Versions, addresses, distinct_layers, too_old};
use crate::{KeyRange, StateRead, Visit};

/// An archive has at most this many versions, so that opening it is quick.
pub const ARCHIVE_VERSIONS: usize = if cfg!(test) { 3 } else { 32 };
/// An archive that has not been read for this long is closed.
pub const KEEP_OPEN: Duration = Duration::from_secs(5);
/// About how much memory a byte of a listing takes once it is decoded.
const DECODED_PER_BYTE: usize = 6;

/// An archive, as a manifest has it.
#[derive(Serialize, Deserialize)]
pub struct Label {
    attempts: Vec<Attempt>,
    listing: Location,
    pub files: Vec<FileName>,
}

pub struct Archive {
    /// Ascending, and at least one.
    attempts: Vec<Attempt>,
    listing: Location,
    files: Named,
    /// With the time of the last read.
    opened: Mutex<Option<(Arc<Opened>, Instant)>>,
    budget: Budget,
    _charge: Reservation,
}

struct Opened {
    listing: Listing,
    layers: Vec<OnceLock<Arc<Layer>>>,
    _charge: Reservation,
}

/// Writes the layers of `history` that are not on disk yet.
pub fn write_layers(
    history: &Versions,
    newest: &Versions,
    filling: &mut Filling,
    files: &mut Files,
) -> Result<()> {
    let (layers, in_use) = (distinct_layers(history.values()), addresses(newest.values()));
    let may_last =
        |layer: &Arc<Layer>| layer.origin == Origin::Merge && in_use.contains(&Arc::as_ptr(layer));
    filling.write(files, layers.iter().filter(|layer| !layer.is_on_disk()), may_last)
}

impl Archive {
    /// Lists some versions, whose layers are on disk. Nothing is synced until a checkpoint needs it.
    pub fn write(
        versions: &Versions,
        filling: &mut Filling,
        files: &mut Files,
        budget: &Budget,
    ) -> Result<Arc<Self>> {
        let mut named = Named::new();
        let listing = Listing::new(versions, &distinct_layers(versions.values()), &mut named);
        let extent = files.append(&mut filling.short_lived, &codec::encode(&listing))?;
        let listing = Location::of(extent, &mut named);
        Ok(Self::new(versions.keys().copied().collect(), listing, named, budget))
    }

    /// Reads nothing. `named` has at least the files that the label names.
    pub fn of(label: Label, named: &Named, budget: &Budget) -> Result<Arc<Self>> {
        let file = |name: &FileName| Some((*name, named.get(name)?.clone()));
        let files: Option<Named> = label.files.iter().map(file).collect();
        let files = files.filter(|_| !label.attempts.is_empty());
        let files = files.ok_or_else(|| malformed("a manifest is inconsistent"))?;
        label.listing.among(&files)?;
        Ok(Self::new(label.attempts, label.listing, files, budget))
    }

    fn new(attempts: Vec<Attempt>, listing: Location, files: Named, budget: &Budget) -> Arc<Self> {
        let bytes = size_of::<Self>() + size_of_val(&attempts[..]) + 32 * files.len();
        let (budget, _charge) = (budget.clone(), budget.charge(bytes));
        Arc::new(Self { attempts, listing, files, opened: Mutex::default(), budget, _charge })
    }

    /// Adds its files to `named`.
    pub fn label(&self, named: &mut Named) -> Label {
        named.extend(self.files.iter().map(|(name, file)| (*name, file.clone())));
        let files = self.files.keys().copied().collect();
        Label { attempts: self.attempts.clone(), listing: self.listing, files }
    }

    pub fn first(&self) -> Attempt {
        self.attempts[0]
    }

    pub fn version_count(&self) -> usize {
        self.attempts.len()
    }

    pub fn at(self: &Arc<Self>, attempt: Attempt) -> Option<Archived> {
        self.attempts.contains(&attempt).then(|| Archived { archive: self.clone(), attempt })
    }

    /// Where its layers lie. This checks the listing.
    pub fn runs(&self) -> Result<Vec<Extent>> {
        self.read_listing()?.runs(&self.files)
    }

    pub fn close_if_unread_for(&self, period: Duration) {
        let _closed = self.opened.lock().take_if(|(_, read_at)| read_at.elapsed() >= period);
    }

    fn read_listing(&self) -> Result<Listing> {
        codec::decode(&self.listing.among(&self.files)?.read(0, self.listing.bytes as usize)?)
    }

    fn open(&self) -> Result<Arc<Opened>> {
        if let Some((opened, read_at)) = &mut *self.opened.lock() {
            *read_at = Instant::now();
            return Ok(opened.clone());
        }
        let listing = self.read_listing()?;
        let layers = vec![OnceLock::new(); listing.layers.len()];
        let _charge = self.budget.charge(self.listing.bytes as usize * DECODED_PER_BYTE);
        let opened = Arc::new(Opened { listing, layers, _charge });
        Ok(self.opened.lock().get_or_insert((opened, Instant::now())).0.clone())
    }

    fn layer(&self, opened: &Opened, place: usize) -> Result<Arc<Layer>> {
        let slot = opened.layers.get(place).ok_or_else(inconsistent)?;
        if let Some(layer) = slot.get() {
            return Ok(layer.clone());
        }
        let (location, origin) = opened.listing.layers[place];
        let layer = Layer::on_disk(location.among(&self.files)?, origin, &self.budget)?;
        Ok(slot.get_or_init(|| layer).clone())
    }
}

fn inconsistent() -> tidemark_base::Error {
    malformed("a listing of versions is inconsistent")
}

/// One version of an archive.
pub struct Archived {
    archive: Arc<Archive>,
    attempt: Attempt,
}

impl Archived {
    fn internal<'a>(&self, opened: &'a Opened) -> Result<&'a Vec<ArrangementId>> {
        Ok(&opened.listing.versions.get(&self.attempt).ok_or_else(inconsistent)?.internal)
    }
}

impl Narrow for Archived {
    fn narrow(&self, arrangement: ArrangementId) -> Result<Version> {
        let opened = self.archive.open()?;
        let stack = |(id, places): (_, &[usize])| {
            let layers = places.iter().map(|&place| self.archive.layer(&opened, place));
            Ok((id, layers.collect::<Result<_>>()?))
        };
        let stacks = opened.listing.stacks(self.attempt, |id| id == arrangement);
        let stacks = stacks.into_iter().map(stack).collect::<Result<_>>()?;
        Ok(Version { stacks, internal: self.internal(&opened)?.clone() })
    }
}

impl StateRead for Archived {
    fn get_many(
        &self,
        arrangement: ArrangementId,
        keys: &[&[u8]],
        found: &mut dyn FnMut(usize, &[u8]),
    ) -> Result<()> {
        self.narrow(arrangement)?.get_many(arrangement, keys, found)
    }

    fn scan(
        &self,
        arrangement: ArrangementId,
        ranges: &[KeyRange],
        visit: &mut Visit,
    ) -> Result<()> {
        self.narrow(arrangement)?.scan(arrangement, ranges, visit)
    }

    /// Zero if the listing is damaged, which any read reports.
    fn stored_bytes(&self, arrangements: Range<ArrangementId>) -> u64 {
        let Ok(opened) = self.archive.open() else { return 0 };
        let stacks = opened.listing.stacks(self.attempt, |id| arrangements.contains(&id));
        let layers = stacks.into_values().flatten().filter_map(|&at| opened.listing.layers.get(at));
        layers.map(|(location, _)| location.bytes).sum()
    }

    fn arrangements(&self) -> Result<Vec<ArrangementId>> {
        let opened = self.archive.open()?;
        let stacks = opened.listing.stacks(self.attempt, |_| true);
        match self.internal(&opened)?.iter().all(|id| stacks.contains_key(id)) {
            true => Ok(stacks.into_keys().collect()),
            false => Err(too_old()),
        }
    }
}
