//! A list's objects. All but the latest are described in files, and memory has only their bounds.
//!
//! Applying a step reads no file: it notes what is added and removed, and upkeep later writes the
//! pages again. Each replica does that by itself, and no answer depends on where an object is listed.

use std::path::Path;
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tidemark_base::{Epoch, Map, Position, Result, codec};

use super::List;
use super::object::{Bounded, Name, Object};
use crate::file::{Caching, OwnedFile};
use crate::region::Region;
use crate::tail::Tail;

pub(crate) const PAGE_EXTENSION: &str = "objects";
/// So that a test of a few objects meets many pages.
const ARE_TINY: bool = cfg!(all(debug_assertions, not(test)));
const PAGE_OBJECTS: usize = if ARE_TINY { 3 } else { 512 };
const MAX_UNPAGED: usize = if ARE_TINY { 1 } else { 16 };

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Paged {
    /// Of the stream's own rows and then of its guests, each in log order.
    pages: Vec<Page>,
    /// What the pages still have of objects that are no longer listed.
    removed: Vec<(Name, Position)>,
    unpaged: Vec<Arc<Object>>,
}

/// A file of neighbouring objects' descriptions, and what holds for all of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    pub holds_guests: bool,
    pub first: Position,
    pub last: Position,
    /// The least of each.
    pub purged_through: Option<Epoch>,
    pub newest: Option<i64>,
    pub bounds: Bounded,
    count: usize,
    width: u16,
    /// A recovery has taken back the purges of the objects that reach this far.
    unpurged_from: Option<Position>,
    /// The manifest names it.
    #[serde(skip)]
    file: Option<Arc<OwnedFile>>,
}

fn in_log_order(objects: &mut [Arc<Object>]) {
    objects.sort_by_key(|object| (object.holds_guests, object.first, object.last));
}

impl Page {
    /// There is at least one object, and they are in order.
    fn write(dir: &Path, objects: &[Arc<Object>]) -> Result<Self> {
        let file = OwnedFile::create(dir, PAGE_EXTENSION, &codec::encode(&objects), Caching::Keep)?;
        Ok(Self {
            holds_guests: objects[0].holds_guests,
            first: objects[0].first,
            last: objects.iter().map(|it| it.last).max().unwrap_or_default(),
            purged_through: objects.iter().map(|it| it.purged_through).min().flatten(),
            newest: objects.iter().filter_map(|it| it.newest).min(),
            bounds: objects.iter().fold(objects[0].bounds.clone(), |all, it| all.join(&it.bounds)),
            count: objects.len(),
            width: objects.iter().map(|it| it.width).max().unwrap_or_default(),
            unpurged_from: None,
            file: Some(Arc::new(file)),
        })
    }

    fn read(&self) -> Result<Vec<Arc<Object>>> {
        let file = self.file.as_ref().expect("a checkpoint's pages are given their files");
        let contents = std::fs::read(file.path()).map_err(|error| file.read_error(error))?;
        let objects: Vec<Object> = codec::decode(&contents).map_err(|it| file.corrupted(it))?;
        let as_it_is = |mut object: Object| {
            object
                .purged_through
                .take_if(|_| self.unpurged_from.is_some_and(|it| it <= object.last));
            Arc::new(object)
        };
        Ok(objects.into_iter().map(as_it_is).collect())
    }
}

impl Paged {
    pub fn len(&self) -> usize {
        self.pages.iter().map(|page| page.count).sum::<usize>() + self.unpaged.len()
            - self.removed.len()
    }

    /// The objects of the wanted pages and of none, in the order of pages. Blocks.
    pub fn read(&self, is_wanted: impl Fn(&Page) -> bool) -> Result<Vec<Arc<Object>>> {
        let mut objects = Vec::new();
        for page in self.pages.iter().filter(|page| is_wanted(page)) {
            objects.extend(self.left_in(page)?);
        }
        objects.extend(self.unpaged.iter().cloned());
        in_log_order(&mut objects);
        Ok(objects)
    }

    fn left_in(&self, page: &Page) -> Result<Vec<Arc<Object>>> {
        let (mut objects, removed) = (page.read()?, Map::from_iter(self.removed.iter().copied()));
        objects.retain(|object| !removed.contains_key(&object.name));
        Ok(objects)
    }

    /// Some of the last objects of a stream's own rows, or of its guests. Blocks.
    pub fn latest(&self, holds_guests: bool) -> Result<Vec<Arc<Object>>> {
        let last = self.pages.iter().rfind(|page| page.holds_guests == holds_guests);
        let from = last.map(|page| page.first).unwrap_or_default();
        let mut objects = self.read(|it| it.holds_guests == holds_guests && it.last >= from)?;
        objects.retain(|it| it.holds_guests == holds_guests && it.last >= from);
        Ok(objects)
    }

    /// Numbers of columns, among which are the greatest, and whether each is of guests.
    pub fn widths(&self) -> impl Iterator<Item = (bool, u16)> {
        let pages = self.pages.iter().map(|it| (it.holds_guests, it.width));
        pages.chain(self.unpaged.iter().map(|it| (it.holds_guests, it.width)))
    }

    /// Each that is removed must be listed, and comes with its first position.
    pub fn replace(&mut self, removed: &[(Name, Position)], added: Vec<Object>) {
        for &(name, first) in removed {
            match self.unpaged.iter().position(|object| object.name == name) {
                Some(index) => drop(self.unpaged.remove(index)),
                None => self.removed.push((name, first)),
            }
        }
        self.unpaged.extend(added.into_iter().map(Arc::new));
    }

    /// Takes back the purges of the objects that reach a position.
    pub fn unpurge_from(&mut self, from: Position) {
        for page in self.pages.iter_mut().filter(|page| page.last >= from) {
            page.purged_through = None;
            page.unpurged_from = Some(page.unpurged_from.unwrap_or(from).min(from));
        }
        let reached = self.unpaged.iter_mut().filter(|object| object.last >= from);
        reached.for_each(|object| Arc::make_mut(object).purged_through = None);
    }

    /// The same objects, all in pages. Only the pages that change are read and written.
    fn settled(&self, dir: &Path) -> Result<Self> {
        let home = |object: &Arc<Object>| {
            let is_alike = |page: &Page| page.holds_guests == object.holds_guests;
            self.pages.iter().rposition(|page| is_alike(page) && page.first <= object.first)
        };
        let mut new = self.unpaged.iter().cloned().into_group_map_by(home);
        let mut pages = write_pages(dir, new.remove(&None).unwrap_or_default())?;
        for (index, page) in self.pages.iter().enumerate() {
            let may_shrink = self.removed.iter().any(|it| (page.first..=page.last).contains(&it.1));
            match new.remove(&Some(index)).unwrap_or_default() {
                added if added.is_empty() && !may_shrink => pages.push(page.clone()),
                added => pages.extend(write_pages(dir, [self.left_in(page)?, added].concat())?),
            }
        }
        pages.sort_by_key(|page| (page.holds_guests, page.first));
        pages.shrink_to_fit();
        Ok(Self { pages, ..Self::default() })
    }

    #[cfg(test)]
    pub fn memory_bytes(&self) -> usize {
        let file = |it: &Arc<OwnedFile>| size_of::<OwnedFile>() + it.path().as_os_str().len();
        let files = self.pages.iter().flat_map(|page| &page.file).map(file).sum::<usize>();
        files + self.pages.len() * size_of::<Page>() + self.unpaged.len() * size_of::<Object>()
    }
}

fn write_pages(dir: &Path, mut objects: Vec<Arc<Object>>) -> Result<Vec<Page>> {
    in_log_order(&mut objects);
    let alike = objects.chunk_by(|a, b| a.holds_guests == b.holds_guests);
    alike.flat_map(|all| all.chunks(PAGE_OBJECTS)).map(|some| Page::write(dir, some)).collect()
}

impl Tail {
    pub(crate) fn page_files(&self) -> Vec<Arc<OwnedFile>> {
        let pages = self.cold.values().flat_map(|cold| &cold.list.objects.pages);
        pages.filter_map(|page| page.file.clone()).collect()
    }

    /// Gives a tail that was just decoded its [files](Self::page_files).
    pub(crate) fn attach_pages(&mut self, files: &[Arc<OwnedFile>]) {
        let pages =
            self.cold.values_mut().flat_map(|it| &mut Arc::make_mut(&mut it.list).objects.pages);
        pages.zip(files).for_each(|(page, file)| page.file = Some(file.clone()));
    }
}

impl Region {
    /// Writes the pages that are due. Blocks. The caller holds the disk's lock.
    pub(crate) fn maintain_pages(&self) -> Result<()> {
        let is_due = |it: &Paged| !it.removed.is_empty() || it.unpaged.len() > MAX_UNPAGED;
        let contents = self.contents.lock();
        let due = contents.tail.cold.iter().filter(|(_, cold)| is_due(&cold.list.objects));
        let due = Vec::from_iter(due.map(|(stream, cold)| (*stream, cold.list.clone())));
        drop(contents);
        for (stream, old) in due {
            let new = List { objects: old.objects.settled(&self.dir)?, ..List::clone(&old) };
            // If a step has come meanwhile, the next round tries again.
            if let Some(cold) = self.contents.lock().tail.cold.get_mut(&stream)
                && Arc::ptr_eq(&cold.list, &old)
            {
                cold.list = Arc::new(new);
            }
        }
        Ok(())
    }
}
