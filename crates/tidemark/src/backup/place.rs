//! Where a backup is kept: a folder on this machine, or a prefix in an S3-compatible bucket.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::{File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt};
use tidemark_base::env;
use tidemark_objects::{bucket, explain};
use tokio::time::{Instant, sleep};

use crate::process::warn;

const OUTAGE_PATIENCE: Duration = Duration::from_secs(120);
const OUTAGE_PAUSE: Duration = Duration::from_secs(5);
const BUSY: &str = "503 Service Unavailable";
/// Refusals that no waiting ends. The library gives their codes only as text.
const LASTING: [&str; 7] = [
    "ExpiredToken",
    "InvalidToken",
    "InvalidRequest",
    "InvalidArgument",
    "MissingContentMD5",
    "405 Method Not Allowed",
    "501 Not Implemented",
];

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
    has_answered: AtomicBool,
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
                let files = LocalFileSystem::new_with_prefix(name)?.with_automatic_cleanup(true);
                (Arc::new(files.clone()), Some(files))
            }
        };
        Ok(Self { name: name.to_owned(), store, folder, has_answered: false.into() })
    }

    /// Also makes a folder, for its owner alone.
    pub fn create(args: &PlaceArgs) -> anyhow::Result<Self> {
        let name = &args.place;
        if !name.contains("://") {
            create_folder(name.as_ref()).with_context(|| format!("cannot create {name}"))?;
        }
        Self::open(args)
    }

    /// Returns once the file would survive a power cut. In a folder, only its owner can read it.
    pub async fn put(&self, path: &str, contents: Bytes) -> anyhow::Result<()> {
        let put = async {
            let path = Path::parse(path)?;
            let Some(files) = &self.folder else {
                let put = || self.store.put(&path, contents.clone().into());
                return self.request(("writing", path.as_ref()), put).await.map(drop).map_err(once);
            };
            let (file, depth) = (files.path_to_filesystem(&path)?, path.parts().count());
            Ok(env::blocking(move || write_private(&file, depth, &contents)).await?)
        };
        put.await.with_context(|| format!("cannot write {path} in {self}"))
    }

    /// The library retries for seconds, which finds a wrong address soon. Once the store has answered,
    /// a request is tried for minutes from its first failure.
    async fn request<T, F: Future<Output = Result<T, Error>>>(
        &self,
        (verb, path): (&str, &str),
        request: impl Fn() -> F,
    ) -> Result<T, Error> {
        let mut failing_since = None;
        loop {
            match request().await {
                Err(error)
                    if self.folder.is_none()
                        && (self.has_answered.load(Relaxed)
                            || error.to_string().contains(BUSY))
                        && may_pass(&error)
                        && failing_since.get_or_insert_with(Instant::now).elapsed()
                            < OUTAGE_PATIENCE =>
                {
                    warn(format_args!("{verb} {path} again: {}", explain(&error)));
                    sleep(OUTAGE_PAUSE).await;
                }
                outcome => return outcome.inspect(|_| self.has_answered.store(true, Relaxed)),
            }
        }
    }

    /// A file's contents, or `None` if it is missing.
    pub async fn get(&self, path: &str) -> anyhow::Result<Option<Bytes>> {
        let get = || async { self.store.get(&Path::parse(path)?).await?.bytes().await };
        match self.request(("reading", path), get).await {
            Err(Error::NotFound { .. }) => Ok(None),
            got => {
                got.map(Some).map_err(once).with_context(|| format!("cannot read {path} in {self}"))
            }
        }
    }

    pub async fn delete(&self, path: &str) -> anyhow::Result<()> {
        let delete = || async { self.store.delete(&Path::parse(path)?).await };
        let deleted = self.request(("deleting", path), delete).await;
        deleted.map_err(once).with_context(|| format!("cannot delete {path} in {self}"))
    }

    /// The size of every file.
    pub async fn sizes(&self) -> anyhow::Result<BTreeMap<String, u64>> {
        let list =
            || self.store.list(None).map_ok(|it| (it.location.into(), it.size)).try_collect();
        let sizes = self.request(("listing", &self.name), list).await;
        sizes.map_err(once).with_context(|| format!("cannot list {self}"))
    }

    /// When each file at the top whose name begins so was written, by the store's clock.
    pub async fn times_of(&self, prefix: &str) -> anyhow::Result<BTreeMap<String, DateTime<Utc>>> {
        let top = self.request(("listing", &self.name), || self.store.list_with_delimiter(None));
        let top = top.await.map_err(once).with_context(|| format!("cannot list {self}"))?;
        let files = top.objects.into_iter().map(|it| (String::from(it.location), it.last_modified));
        Ok(files.filter(|(name, _)| name.starts_with(prefix)).collect())
    }
}

/// The library takes a 409 for an object that exists, but to a plain write it means "try again".
fn may_pass(error: &Error) -> bool {
    matches!(error, Error::Generic { .. } | Error::AlreadyExists { .. })
        && !LASTING.iter().any(|code| error.to_string().contains(code))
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use object_store::memory::InMemory;

    use super::*;

    /// How often a request is made that takes this long and always fails so.
    async fn tries(has_answered: bool, takes: Duration, failure: fn() -> Error) -> u32 {
        let (store, has_answered) = (Arc::new(InMemory::new()), has_answered.into());
        let (place, count) =
            (Place { name: "p".into(), store, folder: None, has_answered }, Cell::new(0));
        let request = || async {
            count.set(count.get() + 1);
            sleep(takes).await;
            Err::<(), _>(failure())
        };
        place.request(("writing", "f"), request).await.unwrap_err();
        count.get()
    }

    #[tokio::test(start_paused = true)]
    async fn what_may_pass_is_tried_for_minutes_from_its_first_failure() {
        let busy = || Error::Generic { store: "S3", source: "SlowDown".into() };
        let conflict =
            || Error::AlreadyExists { path: "f".into(), source: "OperationAborted".into() };
        let expired = || Error::Generic { store: "S3", source: "<Code>ExpiredToken</Code>".into() };
        assert_eq!(tries(true, Duration::ZERO, conflict).await, 25);
        assert_eq!(tries(true, 2 * OUTAGE_PATIENCE, busy).await, 2);
        assert_eq!(tries(true, Duration::ZERO, expired).await, 1);
        assert_eq!(tries(false, Duration::ZERO, busy).await, 1);
    }
}
