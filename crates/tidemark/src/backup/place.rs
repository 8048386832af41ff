//! Where a backup is kept: a folder on this machine, or a prefix in an S3-compatible bucket.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::{File, Permissions};
use std::future::ready;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt};
use tidemark_base::env;
use tidemark_objects::{bucket, explain};
use tokio::time::sleep;

use crate::process::warn;

const OUTAGE_PATIENCE: Duration = Duration::from_secs(120);
const OUTAGE_PAUSE: Duration = Duration::from_secs(5);
const CLAIM_PREFIX: &str = "unfinished-";
const CLAIM_TEXT: &[u8] = b"A backup is being written here.\n";
const CLAIM_TRIES: u32 = 5;
const CLAIM_PAUSE: Duration = Duration::from_millis(3);

#[derive(clap::Args)]
pub struct PlaceArgs {
    /// A folder on this machine, or s3://BUCKET/PREFIX
    place: String,
    /// Without keys for s3://, asks the cloud for those of this machine's or container's role
    #[arg(long)]
    instance_credentials: bool,
}

pub struct Place {
    name: String,
    store: Arc<dyn ObjectStore>,
    /// Present for a folder, whose files the store does not sync.
    folder: Option<LocalFileSystem>,
    /// The name of the file with which this process claims the place.
    claim: String,
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.name.fmt(f)
    }
}

impl Place {
    pub fn open(
        PlaceArgs { place: name, instance_credentials }: &PlaceArgs,
    ) -> anyhow::Result<Self> {
        let (store, folder): (Arc<dyn ObjectStore>, _) = match name.split_once("://") {
            Some(("s3", rest)) => (bucket(rest, *instance_credentials)?, None),
            Some((scheme, _)) => bail!("{scheme}:// is not supported: give a folder or s3://"),
            None => {
                ensure!(std::path::Path::new(name).is_dir(), "{name} is not a folder");
                let files = LocalFileSystem::new_with_prefix(name)?;
                (Arc::new(files.clone()), Some(files))
            }
        };
        let claim = format!("{CLAIM_PREFIX}{:016x}", getrandom::u64()?);
        Ok(Self { name: name.to_owned(), store, folder, claim })
    }

    /// Opens a place that holds nothing, and claims it until [`Self::release`]. A new folder is for
    /// its owner alone.
    ///
    /// Not every store can create an object only if it is absent. So each backup writes a claim of
    /// its own and then lists the place: of two that race, at least one sees the other.
    pub async fn create(args: &PlaceArgs) -> anyhow::Result<Self> {
        let name = &args.place;
        if !name.contains("://") {
            create_folder(name.as_ref()).with_context(|| format!("cannot create {name}"))?;
        }
        let place = Self::open(args)?;
        let mut other = None;
        for _ in 0..CLAIM_TRIES {
            other = place.other_file().await?;
            if other.is_none() {
                place.put(&place.claim, Bytes::from_static(CLAIM_TEXT)).await?;
                other = place.other_file().await?;
                if other.is_none() {
                    return Ok(place);
                }
                place.release().await?;
            }
            if !other.as_ref().is_some_and(|path| path.starts_with(CLAIM_PREFIX)) {
                break;
            }
            // Both may have stepped back.
            sleep(CLAIM_PAUSE * (getrandom::u32()? % 100)).await;
        }
        let other = other.unwrap_or_default();
        bail!("{place} is not empty: it has {other}; each backup needs a place of its own")
    }

    /// Any file but this backup's claim.
    async fn other_file(&self) -> anyhow::Result<Option<String>> {
        // A folder that was made in a store's console is an object with the prefix's own name.
        let is_other = |path: &String| ready(!path.is_empty() && *path != self.claim);
        let paths = self.store.list(None).map_ok(|file| String::from(file.location));
        let first = paths.try_filter(is_other).try_next().await.map_err(once);
        first.with_context(|| format!("cannot list {self}"))
    }

    /// Gives up the claim. Any file that has been written keeps other backups out from then on.
    pub async fn release(&self) -> anyhow::Result<()> {
        self.delete(&self.claim).await
    }

    /// Returns once the file would survive a power cut. In a folder, only its owner can read it.
    pub async fn put(&self, path: &str, contents: Bytes) -> anyhow::Result<()> {
        let put = async {
            let path = Path::parse(path)?;
            let Some(files) = &self.folder else {
                let put = || self.store.put(&path, contents.clone().into());
                return self.change(("writing", &path), put).await;
            };
            let (file, depth) = (files.path_to_filesystem(&path)?, path.parts().count());
            Ok(env::blocking(move || write_private(&file, depth, &contents)).await?)
        };
        put.await.with_context(|| format!("cannot write {path} in {self}"))
    }

    /// The library retries for seconds, which finds a wrong address soon. But by now the store has
    /// answered, and a backup that fails must begin again.
    async fn change<T, F: Future<Output = Result<T, Error>>>(
        &self,
        (verb, path): (&str, &Path),
        request: impl Fn() -> F,
    ) -> anyhow::Result<()> {
        let started = Instant::now();
        loop {
            match request().await {
                Err(error @ Error::Generic { .. })
                    if self.folder.is_none() && started.elapsed() < OUTAGE_PATIENCE =>
                {
                    warn(format_args!("{verb} {path} again: {}", once(error)));
                    sleep(OUTAGE_PAUSE).await;
                }
                outcome => return outcome.map(drop).map_err(once),
            }
        }
    }

    /// A file's contents, or `None` if it is missing.
    pub async fn get(&self, path: &str) -> anyhow::Result<Option<Bytes>> {
        let get = async { self.store.get(&Path::parse(path)?).await?.bytes().await };
        match get.await {
            Err(Error::NotFound { .. }) => Ok(None),
            got => {
                got.map(Some).map_err(once).with_context(|| format!("cannot read {path} in {self}"))
            }
        }
    }

    pub async fn delete(&self, path: &str) -> anyhow::Result<()> {
        let path = Path::parse(path)?;
        let deleted = self.change(("deleting", &path), || self.store.delete(&path)).await;
        deleted.with_context(|| format!("cannot delete {path} in {self}"))
    }

    /// The size of every file.
    pub async fn sizes(&self) -> anyhow::Result<BTreeMap<String, u64>> {
        let sizes = self.store.list(None).map_ok(|file| (file.location.into(), file.size));
        sizes.try_collect().await.map_err(once).with_context(|| format!("cannot list {self}"))
    }
}

pub fn once(error: Error) -> anyhow::Error {
    anyhow!(explain(&error))
}

/// Writes a file whole, and syncs it and the `depth` folders above it.
fn write_private(file: &std::path::Path, depth: usize, contents: &[u8]) -> std::io::Result<()> {
    let folder = file.parent().unwrap_or(file);
    std::fs::create_dir_all(folder)?;
    let prefix = file.file_name().unwrap_or_default();
    let mut draft = tempfile::NamedTempFile::with_prefix_in(prefix, folder)?;
    draft.write_all(contents)?;
    draft.as_file().sync_all()?;
    draft.persist(file)?;
    folder.ancestors().take(depth).try_for_each(|folder| File::open(folder)?.sync_all())
}

fn create_folder(path: &std::path::Path) -> std::io::Result<()> {
    if path.exists() {
        return Ok(());
    }
    tidemark_base::fs::create_dir(&std::path::absolute(path)?)?;
    std::fs::set_permissions(path, Permissions::from_mode(0o700))
}
