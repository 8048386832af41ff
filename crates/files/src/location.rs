//! Where a file is: on this machine, in a pipe, or in an object store.
//!
//! `load` reads a file several times, and `export` shows one only once it is whole. So the last two
//! pass through a temporary file.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures::TryStreamExt;
use object_store::{MultipartUpload, ObjectStore, ObjectStoreExt};
use tempfile::NamedTempFile;
use tidemark_objects::bucket;

/// A larger object is sent in parts.
const PART_BYTES: u64 = 16 << 20;
/// As in S3.
const MAX_PARTS: u64 = 10_000;

#[derive(clap::Args)]
pub struct Credentials {
    /// Without keys for s3://, asks the cloud for those of this machine's or container's role
    #[arg(long)]
    instance_credentials: bool,
}

pub enum Location {
    Local(PathBuf),
    /// Standard input or output.
    Standard,
    Object(Arc<dyn ObjectStore>, object_store::path::Path),
}

/// A file that can be read any number of times.
pub struct Input<'a> {
    /// As the user gave it.
    pub path: &'a Path,
    /// The path by which later loads know it. A pipe has none.
    pub known_as: Option<String>,
    /// Its bytes, unless it is a regular file.
    pub copy: Option<File>,
}

impl<'a> Input<'a> {
    pub async fn fetch(path: &'a Path, credentials: &Credentials) -> anyhow::Result<Self> {
        const CANNOT_COPY: &str = "cannot copy it to a temporary file, in TMPDIR";
        let copy_of = |pipe: &mut dyn Read| {
            let mut copy = tempfile::tempfile()?;
            io::copy(pipe, &mut copy).map(|_| Some(copy))
        };
        let (known_as, copy) = match Location::of(path, credentials)? {
            Location::Local(path) if path.metadata()?.is_file() => {
                (Some(path.canonicalize()?), None)
            }
            Location::Local(path) => {
                ensure!(!path.is_dir(), "this is a folder; name its files");
                (None, copy_of(&mut File::open(path)?).context(CANNOT_COPY)?)
            }
            Location::Standard => (None, copy_of(&mut io::stdin()).context(CANNOT_COPY)?),
            Location::Object(store, key) => {
                let object = store.get(&key).await.map_err(once)?;
                let changed_at = object.meta.last_modified.into();
                let (bytes, mut pieces) = (object.meta.size, object.into_stream());
                let mut copy = tempfile::tempfile().context(CANNOT_COPY)?;
                while let Some(piece) = pieces.try_next().await.map_err(once)? {
                    copy.write_all(&piece).context(CANNOT_COPY)?;
                }
                copy.set_modified(changed_at).context(CANNOT_COPY)?;
                let sent = copy.stream_position()?;
                ensure!(sent == bytes, "the store sent {sent} bytes for an object of {bytes}");
                (Some(path.into()), Some(copy))
            }
        };
        Ok(Self { path, known_as: known_as.map(|it| it.display().to_string()), copy })
    }

    /// Whatever was opened before must no longer be read.
    pub fn open(&self) -> io::Result<File> {
        let Some(mut copy) = self.copy.as_ref() else { return File::open(self.path) };
        copy.rewind()?;
        copy.try_clone()
    }
}

impl Location {
    pub fn of(path: &Path, credentials: &Credentials) -> anyhow::Result<Self> {
        let Some(address) = path.to_str().and_then(|it| it.strip_prefix("s3://")) else {
            return Ok(if path.as_os_str() == "-" {
                Self::Standard
            } else {
                Self::Local(path.into())
            });
        };
        let object = address.split_once('/').filter(|_| !address.ends_with('/'));
        let (name, key) = object.context("name one object, as in s3://BUCKET/KEY")?;
        let key = object_store::path::Path::parse(key)?;
        Ok(Self::Object(bucket(name, credentials.instance_credentials)?, key))
    }

    /// An empty file for [`Self::publish`].
    pub fn draft(&self) -> io::Result<NamedTempFile> {
        let Some(path) = self.replaced_file()? else { return NamedTempFile::new() };
        let folder = path.parent().filter(|folder| *folder != Path::new(""));
        // The user's umask applies to these permissions, as for any new file.
        let permissions = PermissionsExt::from_mode(0o666);
        let draft = tempfile::Builder::new()
            .permissions(permissions)
            .tempfile_in(folder.unwrap_or(Path::new(".")))?;
        if let Ok(old) = path.metadata() {
            draft.as_file().set_permissions(old.permissions())?;
        }
        Ok(draft)
    }

    /// The regular file, behind any links, whose place a draft takes. It need not exist.
    fn replaced_file(&self) -> io::Result<Option<PathBuf>> {
        let Self::Local(path) = self else { return Ok(None) };
        match path.metadata() {
            Ok(found) if !found.is_file() => return Ok(None),
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        let follow = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
        let mut steps = Vec::from_iter(std::iter::successors(Some(path.clone()), follow));
        // Whoever has opened a descriptor, such as /dev/fd/1, has chosen what becomes of its file.
        let mut folders = steps.iter().filter_map(|it| it.parent()?.canonicalize().ok());
        let is_descriptor = folders.any(|it| it.starts_with("/proc") || it == Path::new("/dev/fd"));
        Ok(steps.pop().filter(|_| !is_descriptor))
    }

    pub async fn publish(&self, mut draft: NamedTempFile) -> anyhow::Result<()> {
        draft.rewind()?;
        match self {
            Self::Local(path) => {
                let Some(path) = self.replaced_file()? else {
                    io::copy(&mut draft, &mut File::options().append(true).open(path)?)?;
                    return Ok(());
                };
                draft.as_file().sync_all()?;
                draft.persist(&path)?;
                Ok(tidemark_base::fs::sync_parent(&path)?)
            }
            Self::Standard => {
                let mut out = io::stdout();
                match io::copy(&mut draft.into_file(), &mut out).and_then(|_| out.flush()) {
                    // Its reader has had enough, as `head` does.
                    Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
                    outcome => Ok(outcome?),
                }
            }
            Self::Object(store, key) if draft.as_file().metadata()?.len() <= PART_BYTES => {
                store.put(key, std::fs::read(draft)?.into()).await.map(drop).map_err(once)
            }
            Self::Object(store, key) => {
                let mut upload = store.put_multipart(key).await.map_err(once)?;
                let outcome = send_parts(draft.into_file(), &mut *upload).await;
                if outcome.is_err() {
                    _ = upload.abort().await;
                }
                outcome
            }
        }
    }
}

async fn send_parts(file: File, upload: &mut dyn MultipartUpload) -> anyhow::Result<()> {
    let part_bytes = file.metadata()?.len().div_ceil(MAX_PARTS).max(PART_BYTES);
    loop {
        let mut part = Vec::new();
        if (&file).take(part_bytes).read_to_end(&mut part)? == 0 {
            return upload.complete().await.map(drop).map_err(once);
        }
        upload.put_part(part.into()).await.map_err(once)?;
    }
}

fn once(error: object_store::Error) -> anyhow::Error {
    anyhow::Error::msg(tidemark_objects::explain(&error))
}
