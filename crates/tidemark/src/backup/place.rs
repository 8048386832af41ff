//! Where a backup is kept: a folder on this machine, or a prefix in an S3-compatible bucket.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::{File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tidemark_base::env;

pub struct Place {
    name: String,
    store: Arc<dyn ObjectStore>,
    /// Present for a folder, whose files the store does not sync.
    folder: Option<LocalFileSystem>,
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.name.fmt(f)
    }
}

impl Place {
    pub fn open(name: &str) -> anyhow::Result<Self> {
        let (store, folder): (Arc<dyn ObjectStore>, _) = match name.split_once("://") {
            Some(("s3", rest)) => (bucket(rest)?, None),
            Some((scheme, _)) => bail!("{scheme}:// is not supported: give a folder or s3://"),
            None => {
                ensure!(std::path::Path::new(name).is_dir(), "{name} is not a folder");
                let files = LocalFileSystem::new_with_prefix(name)?;
                (Arc::new(files.clone()), Some(files))
            }
        };
        Ok(Self { name: name.to_owned(), store, folder })
    }

    /// Opens a place that holds nothing. A new folder is for its owner alone.
    pub async fn create(name: &str) -> anyhow::Result<Self> {
        if !name.contains("://") {
            create_folder(name.as_ref()).with_context(|| format!("cannot create {name}"))?;
        }
        let place = Self::open(name)?;
        let first = place.store.list(None).next().await.transpose();
        let first = first.with_context(|| format!("cannot list {place}"))?;
        ensure!(first.is_none(), "{place} is not empty; each backup needs a place of its own");
        Ok(place)
    }

    /// Returns once the file would survive a power cut.
    pub async fn put(&self, path: &str, contents: Bytes) -> anyhow::Result<()> {
        let put = async {
            let path = Path::parse(path)?;
            self.store.put(&path, contents.into()).await?;
            let Some(files) = &self.folder else { return anyhow::Ok(()) };
            let (file, depth) = (files.path_to_filesystem(&path)?, path.parts().count());
            let sync = |path: &std::path::Path| File::open(path)?.sync_all();
            Ok(env::blocking(move || file.ancestors().take(depth + 1).try_for_each(sync)).await?)
        };
        put.await.with_context(|| format!("cannot write {path} in {self}"))
    }

    /// A file's contents, or `None` if it is missing.
    pub async fn get(&self, path: &str) -> anyhow::Result<Option<Bytes>> {
        let get = async { self.store.get(&Path::parse(path)?).await?.bytes().await };
        match get.await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            got => got.map(Some).with_context(|| format!("cannot read {path} in {self}")),
        }
    }

    pub async fn delete(&self, path: &str) -> anyhow::Result<()> {
        let deleted = self.store.delete(&Path::parse(path)?).await;
        deleted.with_context(|| format!("cannot delete {path} in {self}"))
    }

    /// The size of every file.
    pub async fn sizes(&self) -> anyhow::Result<BTreeMap<String, u64>> {
        let sizes = self.store.list(None).map_ok(|file| (file.location.into(), file.size));
        sizes.try_collect().await.with_context(|| format!("cannot list {self}"))
    }
}

fn create_folder(path: &std::path::Path) -> std::io::Result<()> {
    if path.exists() {
        return Ok(());
    }
    tidemark_base::fs::create_dir(&std::path::absolute(path)?)?;
    std::fs::set_permissions(path, Permissions::from_mode(0o700))
}

/// Credentials, the region and the endpoint come from the usual `AWS_` variables.
fn bucket(address: &str) -> anyhow::Result<Arc<dyn ObjectStore>> {
    let (bucket, prefix) = address.split_once('/').unwrap_or((address, ""));
    ensure!(!bucket.is_empty(), "s3:// needs a bucket, as in s3://BUCKET/PREFIX");
    let builder = object_store::aws::AmazonS3Builder::from_env().with_bucket_name(bucket);
    Ok(Arc::new(object_store::prefix::PrefixStore::new(builder.build()?, Path::parse(prefix)?)))
}
