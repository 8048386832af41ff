//! `sslmode` and `sslrootcert`, as libpq has them. The driver cannot check a certificate.

use std::env;

use anyhow::{Context, bail};
use tidemark_tls::{Roots, Trust};
use tokio_postgres::config::SslMode;

/// In the user's home folder.
const DEFAULT_ROOTS: &str = ".postgresql/root.crt";

pub struct Security {
    pub mode: Option<String>,
    pub roots: Option<String>,
}

impl Security {
    pub fn or_from_environment(self) -> Self {
        let variable = |name| env::var(name).ok().filter(|value| !value.is_empty());
        let home = || env::home_dir().map(|home| home.join(DEFAULT_ROOTS)).filter(|it| it.exists());
        let roots = self.roots.or_else(|| variable("PGSSLROOTCERT"));
        Self {
            mode: self.mode.or_else(|| variable("PGSSLMODE")),
            roots: roots.or_else(|| home()?.into_os_string().into_string().ok()),
        }
    }

    /// Unlike libpq, this never passes over a named file that is missing.
    pub fn resolve(self) -> anyhow::Result<(SslMode, Trust)> {
        if self.roots.as_deref() == Some("system") {
            if self.mode.is_some_and(|mode| mode != "verify-full") {
                bail!("sslrootcert=system needs sslmode=verify-full");
            }
            return Ok((SslMode::Require, Trust::IssuerAndName(Roots::of_system()?)));
        }
        let mode = self.mode.as_deref().unwrap_or("prefer");
        let given = || self.roots.as_ref().map(|path| Roots::read(path.as_ref())).transpose();
        let optional = || anyhow::Ok(given()?.map_or(Trust::Anyone, Trust::Issuer));
        let needed = || {
            given()?.with_context(|| {
                format!("sslmode={mode} needs sslrootcert, PGSSLROOTCERT or ~/{DEFAULT_ROOTS}")
            })
        };
        Ok(match mode {
            "disable" => (SslMode::Disable, Trust::Anyone),
            "allow" | "prefer" => (SslMode::Prefer, optional()?),
            "require" => (SslMode::Require, optional()?),
            "verify-ca" => (SslMode::Require, Trust::Issuer(needed()?)),
            "verify-full" => (SslMode::Require, Trust::IssuerAndName(needed()?)),
            _ => bail!("sslmode must be disable, allow, prefer, require, verify-ca or verify-full"),
        })
    }
}
