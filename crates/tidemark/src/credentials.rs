//! The cluster's secret and the password of `tidemark`. Both come from a file or the environment,
//! because anyone on the machine can read a process's arguments.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
pub use tidemark_client::PASSWORD_VARIABLE;
use tidemark_tls::is_unguessable;

const SECRET_VARIABLE: &str = "TIDEMARK_SECRET";
/// Whoever records a handshake can try secrets against it at leisure.
const MIN_SECRET_BYTES: usize = 16;

#[derive(clap::Args)]
pub struct SecretArgs {
    /// A file with the secret that the cluster's nodes share [default: the variable TIDEMARK_SECRET]
    #[arg(long, value_name = "FILE")]
    pub secret_file: Option<PathBuf>,
}

pub fn read_secret(file: Option<&Path>) -> anyhow::Result<Vec<u8>> {
    let secret = read(file, SECRET_VARIABLE)?.with_context(|| {
        format!("the cluster's secret is needed: give --secret-file, or set {SECRET_VARIABLE}")
    })?;
    ensure!(
        secret.len() >= MIN_SECRET_BYTES,
        "a secret needs at least {MIN_SECRET_BYTES} characters"
    );
    Ok(secret.into_bytes())
}

/// Refuses a short phrase. The default certificate lets anyone test guesses of the secret.
pub fn check_unguessable(secret: &[u8]) -> anyhow::Result<()> {
    ensure!(
        is_unguessable(secret),
        "this secret could be guessed from the nodes' certificates; give all nodes one from \
         `openssl rand -hex 32`"
    );
    Ok(())
}

/// Refuses one that a person has thought up. The right one would have to wait as wrong ones do, so any
/// client with a stale password could keep the administrator out.
pub fn check_password(password: &str) -> anyhow::Result<()> {
    ensure!(
        is_unguessable(password.as_bytes()),
        "the password of tidemark could be guessed, and this node is not only on loopback; give all \
         nodes one from `openssl rand -hex 16`"
    );
    Ok(())
}

pub fn read_password(file: Option<&Path>) -> anyhow::Result<Option<String>> {
    let password = read(file, PASSWORD_VARIABLE)?;
    ensure!(password.as_deref() != Some(""), "the password is empty");
    Ok(password)
}

fn read(file: Option<&Path>, variable: &str) -> anyhow::Result<Option<String>> {
    let Some(file) = file else {
        let text = std::env::var_os(variable).map(|value| value.into_string());
        return text.transpose().map_err(|_| anyhow!("{variable} is not UTF-8"));
    };
    let text =
        fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    Ok(Some(text.trim_end_matches(['\r', '\n']).to_owned()))
}

/// Makes a random secret that only its owner can read, unless the file exists.
pub fn create_secret(path: &Path) -> anyhow::Result<()> {
    if path.exists() {
        return Ok(());
    }
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).map_err(|error| anyhow!("no random numbers: {error}"))?;
    write_private(path, &(hex::encode(secret) + "\n"))
}

/// Replaces a file by one that only its owner can read, from its first byte on.
pub fn write_private(path: &Path, contents: &str) -> anyhow::Result<()> {
    let draft = path.with_added_extension("draft");
    let _ = fs::remove_file(&draft);
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    file.write_all(contents.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    Ok(tidemark_base::fs::sync_parent(path)?)
}
