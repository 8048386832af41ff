//! Whether a node encrypts its clients' connections, and with which certificate.

use std::net::{IpAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, thread};

use anyhow::ensure;
use tidemark_gateway::Tls;
use tidemark_tls::{Authority, Identity};

use crate::credentials::{SecretArgs, read_secret};
use crate::{machine, process};

const LOOPBACK_NAMES: [&str; 3] = ["localhost", "127.0.0.1", "::1"];
const WATCH_INTERVAL: Duration = Duration::from_secs(2);

/// Of the certificate's file and the key's.
type Contents = [Option<Vec<u8>>; 2];

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Mode {
    /// Clients need TLS on every address but loopback
    Auto,
    /// Clients need TLS everywhere
    On,
    /// There is no TLS, as behind a proxy that has its own
    Off,
}

#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct Args {
    /// Where clients must encrypt their connections
    #[arg(long, value_enum, value_name = "MODE", default_value = "auto")]
    tls: Mode,
    /// A certificate and its chain, in PEM form [default: one under `tidemark authority`]
    #[arg(long, value_name = "FILE")]
    tls_cert: Option<PathBuf>,
    /// The key of --tls-cert, in PEM form. Both are read again when they change
    #[arg(long, value_name = "FILE")]
    tls_key: Option<PathBuf>,
    /// More names for the default certificate, such as a load balancer's
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', value_parser = parse_name)]
    tls_names: Vec<String>,
}

fn parse_name(name: &str) -> Result<String, &'static str> {
    match Authority::can_name(name) {
        true => Ok(name.into()),
        false => Err("expected a host name or an IP address, without a port"),
    }
}

impl Args {
    /// `peers` is where other nodes reach this one, and `listeners` are the addresses for clients.
    pub fn configure(
        &self,
        secret: &[u8],
        peers: &str,
        listeners: [&str; 3],
    ) -> anyhow::Result<Option<Tls>> {
        let (has_cert, has_names) = (self.tls_cert.is_some(), !self.tls_names.is_empty());
        ensure!(has_cert == self.tls_key.is_some(), "--tls-cert and --tls-key need each other");
        ensure!(!(has_cert && has_names), "--tls-names cannot add names to --tls-cert");
        let is_wanted = match self.tls {
            Mode::Auto => has_cert || has_names || !listeners.into_iter().all(is_loopback),
            Mode::On => true,
            Mode::Off => false,
        };
        if !is_wanted {
            ensure!(!has_cert && !has_names, "--tls off has no use for a certificate");
            return Ok(None);
        }
        let seen = self.contents();
        let identity = match self.read_files() {
            Some(identity) => identity?,
            None => Authority::of(secret)?.issue(self.names(peers, listeners))?,
        };
        if let Err(error) = identity.check_dates() {
            tracing::warn!("clients that verify will refuse this node: {error:#}");
        }
        let tls = Tls::new(identity, self.tls == Mode::On);
        if has_cert {
            let (args, tls) = (self.clone(), tls.clone());
            thread::Builder::new().name("tls".into()).spawn(move || args.watch_files(tls, seen))?;
        }
        Ok(Some(tls))
    }

    fn read_files(&self) -> Option<anyhow::Result<Identity>> {
        Some(Identity::read(self.tls_cert.as_ref()?, self.tls_key.as_ref()?))
    }

    /// Every name under which the node knows itself to be reached.
    fn names(&self, peers: &str, listeners: [&str; 3]) -> Vec<String> {
        let hosts = listeners.into_iter().chain([peers]).filter_map(|it| it.rsplit_once(':'));
        let hosts = hosts.map(|(host, _)| host.trim_matches(['[', ']'])).chain(LOOPBACK_NAMES);
        let mut names: Vec<_> = hosts.map(String::from).chain(machine::host_name()).collect();
        let is_vague = |name: &str| name.parse().is_ok_and(|ip: IpAddr| ip.is_unspecified());
        names.retain(|name| Authority::can_name(name) && !is_vague(name));
        names.extend_from_slice(&self.tls_names);
        names.sort_unstable();
        names.dedup();
        names
    }

    /// Takes up a renewed certificate. A pair that is half replaced fails, and is tried again when
    /// the other half changes. One that is not valid yet waits for its time.
    fn watch_files(self, tls: Tls, mut seen: Contents) {
        let mut waiting: Option<Identity> = None;
        loop {
            thread::sleep(WATCH_INTERVAL);
            let before = std::mem::replace(&mut seen, self.contents());
            if let Some(read) = (seen != before).then(|| self.read_files()).flatten() {
                waiting = None;
                if let Err(error) = read.and_then(|new| waiting.insert(new).check_dates()) {
                    tracing::warn!("keeping the old certificate: {error:#}");
                }
            }
            if let Some(identity) = waiting.take_if(|new| new.check_dates().is_ok()) {
                tls.replace(identity);
                tracing::info!("using the new certificate");
            }
        }
    }

    fn contents(&self) -> Contents {
        [&self.tls_cert, &self.tls_key].map(|path| fs::read(path.as_ref()?).ok())
    }
}

fn is_loopback(address: &str) -> bool {
    address.to_socket_addrs().is_ok_and(|mut all| all.all(|address| address.ip().is_loopback()))
}

/// `tidemark authority`
pub fn print_authority(args: SecretArgs) -> anyhow::Result<()> {
    let authority = Authority::of(&read_secret(args.secret_file.as_deref())?)?;
    process::say(authority.pem().trim_end());
    Ok(())
}
