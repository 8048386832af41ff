//! The backups in one place. The first lies at its top, and each later one in a folder of its own.
//!
//! A manifest lists all the files that its backup needs, in whichever folder they were first written.
//! So no backup needs another's manifest, and a file may go once no manifest lists it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;

use super::claim;
use super::manifest::{Entry, Manifest, NAME};
use super::place::Place;

const FOLDER_PREFIX: &str = "backup-";
const DELETES_AT_ONCE: usize = 16;

pub struct Series<'a> {
    place: &'a Place,
    sizes: BTreeMap<String, u64>,
    /// The folders of the finished backups, by their numbers.
    folders: BTreeMap<u32, String>,
}

/// The number and folder of the backup that a path would belong to, and the rest of the path.
fn split(path: &str) -> (u32, &str, &str) {
    let later = || {
        let (folder, rest) = path.split_at(path.find('/')? + 1);
        let (number, _) = folder.strip_prefix(FOLDER_PREFIX)?.split_once('-')?;
        Some((number.parse().ok()?, folder, rest))
    };
    later().unwrap_or((1, "", path))
}

impl<'a> Series<'a> {
    pub async fn list(place: &'a Place) -> anyhow::Result<Self> {
        let sizes = place.sizes().await?;
        let manifests = sizes.keys().map(|path| split(path)).filter(|(.., rest)| *rest == NAME);
        let folders = manifests.map(|(number, folder, _)| (number, folder.to_owned())).collect();
        Ok(Self { place, sizes, folders })
    }

    pub fn numbers(&self) -> impl DoubleEndedIterator<Item = u32> {
        self.folders.keys().copied()
    }

    /// The number and folder of the next backup. No two tries share a folder but the first.
    pub fn next(&self) -> anyhow::Result<(u32, String)> {
        let Some(last) = self.numbers().next_back() else {
            // A folder that was made in a store's console is an object with the prefix's own name.
            let is_other = |path: &&String| !path.is_empty() && !path.starts_with(claim::PREFIX);
            let (other, place) = (self.sizes.keys().find(is_other), self.place);
            let name = other.map_or("", String::as_str);
            ensure!(other.is_none(), "{place} is not empty: it has {name}, and no finished backup");
            return Ok((1, String::new()));
        };
        Ok((last + 1, format!("{FOLDER_PREFIX}{:04}-{:08x}/", last + 1, getrandom::u32()?)))
    }

    /// The manifest of a backup, or else of the newest.
    pub async fn read(&self, number: Option<u32>) -> anyhow::Result<Manifest> {
        let place = self.place;
        let absent = || format!("{place} has no {NAME}: it is no backup, or an unfinished one");
        let newest = self.numbers().next_back().with_context(absent)?;
        let number = number.unwrap_or(newest);
        let unknown =
            || format!("{place} has no backup {number}, but {}", self.numbers().join(", "));
        let manifest =
            Manifest::read(place, self.folders.get(&number).with_context(unknown)?).await?;
        ensure!(
            manifest.number.max(1) == number,
            "{place} has backup {} of another place; name that place, with --number",
            manifest.number
        );
        Ok(manifest)
    }

    /// Fails unless a file is there, with its size.
    pub fn check(&self, Entry { path, bytes, .. }: &Entry) -> anyhow::Result<()> {
        let place = self.place;
        let size =
            self.sizes.get(path).with_context(|| format!("{path} is missing from {place}"))?;
        ensure!(size == bytes, "{path} in {place} is damaged: it has {size} of {bytes} bytes");
        Ok(())
    }

    /// Deletes all but the newest `keep` backups, and the files that those do not list.
    pub async fn prune(mut self, keep: usize) -> anyhow::Result<()> {
        while self.folders.len() > keep
            && let Some((_, folder)) = self.folders.pop_first()
        {
            self.place.delete(&format!("{folder}{NAME}")).await?;
        }
        let finished: BTreeSet<_> = self.folders.values().map(String::as_str).collect();
        let may_be_dead = |path: &&String| {
            let (_, folder, rest) = split(path);
            let is_ours = ["tables/", "views/", "names/"].iter().any(|it| rest.starts_with(it));
            is_ours && rest.contains(".parquet") && !finished.contains(folder)
        };
        let mut dead: BTreeSet<_> = self.sizes.keys().filter(may_be_dead).cloned().collect();
        for number in self.numbers() {
            if !dead.is_empty() {
                self.read(Some(number))
                    .await?
                    .files
                    .iter()
                    .for_each(|it| _ = dead.remove(&it.path));
            }
        }
        delete_all(self.place, &dead).await
    }
}

pub async fn delete_all(place: &Place, paths: &BTreeSet<String>) -> anyhow::Result<()> {
    let paths = stream::iter(paths).map(Ok);
    paths.try_for_each_concurrent(DELETES_AT_ONCE, |path| place.delete(path)).await
}
