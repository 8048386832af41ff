//! What `up` keeps in its folder: the choices of the first run, and the list that clients read.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tidemark_base::{codec, fs};
use tidemark_client::{DEFAULT_USER, passfile, url_with_passfile, url_with_password};

use super::Args;
use super::ports::{Claims, Ports, check_free};
use crate::node::DEFAULT_SQL_PORT;
use crate::{credentials, lock, machine};

const FILE: &str = "layout";
const LISTING: &str = "cluster.json";
/// The password in the form that psql reads.
const PASSFILE: &str = "pgpass";
const DEFAULT_NODES: u16 = 3;
/// Together, the nodes of a machine get about this many threads in each runtime for each core.
const THREADS_PER_CORE: usize = 3;

#[derive(Serialize, Deserialize)]
pub struct Layout {
    #[serde(skip)]
    dir: PathBuf,
    nodes: Vec<Ports>,
    pub regions: Option<u32>,
    pub partitions: Option<u32>,
    memory_bytes: Option<u64>,
    /// Once it is set, emptied folders are lost data and never a reason to found again.
    pub is_founded: bool,
}

/// A node as `cluster.json` lists it.
#[derive(Clone, Serialize)]
pub struct Listed {
    pub id: usize,
    pub pid: u32,
    pub dir: String,
    pub log: String,
    pub address: String,
    /// It holds the password, and so is never printed.
    pub sql: String,
    pub psql: String,
    pub password_file: String,
    pub http: String,
    pub flight: String,
    pub argv: Vec<String>,
}

fn address(port: u16) -> String {
    format!("127.0.0.1:{port}")
}

fn text(path: &Path) -> anyhow::Result<String> {
    Ok(path.to_str().with_context(|| format!("{} is not UTF-8", path.display()))?.to_owned())
}

impl Layout {
    pub(super) fn load(dir: &Path) -> anyhow::Result<Option<Self>> {
        let path = dir.join(FILE);
        let read =
            || anyhow::Ok(fs::read_if_present(&path)?.map(|b| codec::decode(&b)).transpose()?);
        let layout: Option<Self> =
            read().with_context(|| format!("cannot read {}", path.display()))?;
        Ok(layout.map(|layout| Self { dir: dir.to_owned(), ..layout }))
    }

    pub fn existing(dir: &Path) -> anyhow::Result<Self> {
        Self::load(dir)?.with_context(|| format!("{} has no cluster", dir.display()))
    }

    /// The layout in `dir`, or a new one, with its ports claimed. `dir` is absolute.
    pub fn open(dir: &Path, args: &Args, claims: &mut Claims) -> anyhow::Result<Self> {
        let mut layout = match Self::load(dir)? {
            Some(layout) => layout.reopen(args, claims)?,
            None => Self::create(dir, args, claims)?,
        };
        layout.memory_bytes = args.memory.or(layout.memory_bytes);
        layout.save()?;
        // Its process ids are those of the last run.
        let _ = std::fs::remove_file(dir.join(LISTING));
        Ok(layout)
    }

    fn create(dir: &Path, args: &Args, claims: &mut Claims) -> anyhow::Result<Self> {
        let port = args.port.unwrap_or(DEFAULT_SQL_PORT);
        let count = args.nodes.unwrap_or(DEFAULT_NODES);
        let mut nodes = (0..count).map(|_| claims.pick(port)).collect::<Result<Vec<_>, _>>()?;
        if port != 0 {
            check_free(port).context("choose another --port, or 0 for any")?;
            nodes[0].sql = port;
        }
        let (dir, regions, partitions) = (dir.to_owned(), args.regions, args.partitions);
        Ok(Self { dir, nodes, regions, partitions, memory_bytes: None, is_founded: false })
    }

    fn reopen(mut self, args: &Args, claims: &mut Claims) -> anyhow::Result<Self> {
        let (dir, count) = (self.dir.display(), self.nodes.len());
        let is_same = args.nodes.is_none_or(|nodes| usize::from(nodes) == count);
        ensure!(is_same, "the cluster in {dir} has {count} nodes: leave out --nodes");
        let is_same = args.regions.is_none() || args.regions == self.regions;
        ensure!(is_same, "the regions of the cluster in {dir} are fixed: leave out --regions");
        let is_same = args.partitions.is_none() || args.partitions == self.partitions;
        ensure!(
            is_same,
            "the cluster in {dir} has its partitions: leave out --partitions, or ALTER SYSTEM SET partitions"
        );
        for id in 1..=count {
            if let Some(pid) = lock::holder(&self.node_dir(id)) {
                anyhow::bail!(
                    "node {id} of the cluster in {dir} is still running, as process {pid}"
                );
            }
        }
        if let Some(port) = args.port.filter(|&port| port != 0) {
            self.nodes[0].sql = port;
        }
        let claimed = self.nodes.iter().try_for_each(|ports| claims.claim(*ports));
        claimed.with_context(|| {
            format!("the cluster in {} needs the ports that it had", self.dir.display())
        })?;
        Ok(self)
    }

    pub fn save(&self) -> anyhow::Result<()> {
        Ok(fs::write_atomically(&self.dir.join(FILE), &codec::encode(self))?)
    }

    pub fn secret_file(&self) -> PathBuf {
        self.dir.join("secret")
    }

    pub fn password_file(&self) -> PathBuf {
        self.dir.join("password")
    }

    fn password(&self) -> anyhow::Result<String> {
        credentials::read_password(Some(&self.password_file()))?.context("there is no password")
    }

    /// Makes the secret and the password, unless an earlier run or the user has.
    pub fn create_credentials(&self) -> anyhow::Result<()> {
        credentials::create_secret(&self.secret_file())?;
        credentials::create_secret(&self.password_file())?;
        let line = passfile::line(DEFAULT_USER, &self.password()?);
        credentials::write_private(&self.dir.join(PASSFILE), &line)
    }

    /// Each node's URL, with the password.
    pub fn urls(&self) -> anyhow::Result<Vec<String>> {
        let password = self.password()?;
        Ok(self.nodes.iter().map(|node| url_with_password(&address(node.sql), &password)).collect())
    }

    /// Where the nodes listen for each other. Founding numbers them in this order.
    pub fn addresses(&self) -> Vec<String> {
        self.nodes.iter().map(|ports| address(ports.listen)).collect()
    }

    fn node_dir(&self, id: usize) -> PathBuf {
        self.dir.join(format!("node{id}"))
    }

    /// The nodes, which have no process yet.
    pub fn listing(&self) -> anyhow::Result<Vec<Listed>> {
        let (count, cores) = (self.nodes.len(), machine::cores());
        let memory = self.memory_bytes.unwrap_or_else(|| machine::memory_share(count));
        let memory = if memory.is_multiple_of(1 << 20) {
            format!("{}MiB", memory >> 20)
        } else {
            memory.to_string()
        };
        let (password, password_file) = (self.password()?, text(&self.password_file())?);
        let passfile = text(&self.dir.join(PASSFILE))?;
        let shared = [
            ("--join", self.addresses().join(",")),
            ("--secret-file", text(&self.secret_file())?),
            ("--password-file", password_file.clone()),
            ("--memory", memory),
            ("--threads", (THREADS_PER_CORE * cores / count).min(cores).max(2).to_string()),
        ];
        let program = text(&std::env::current_exe()?)?;
        let list = |(id, ports): (usize, &Ports)| {
            let dir = text(&self.node_dir(id))?;
            let [listen, sql, http, flight] =
                [ports.listen, ports.sql, ports.http, ports.flight].map(address);
            let own = [
                ("--dir", &dir),
                ("--listen", &listen),
                ("--sql", &sql),
                ("--http", &http),
                ("--flight", &flight),
            ];
            let flags = own.into_iter().chain(shared.iter().map(|(flag, value)| (*flag, value)));
            let mut argv = vec![program.clone(), "node".into()];
            argv.extend(flags.flat_map(|(flag, value)| [flag.into(), value.clone()]));
            Ok(Listed {
                id,
                pid: 0,
                log: format!("{dir}.log"),
                dir,
                address: listen,
                sql: url_with_password(&sql, &password),
                psql: url_with_passfile(&sql, &passfile),
                password_file: password_file.clone(),
                http: format!("http://{http}"),
                flight: format!("grpc://{flight}"),
                argv,
            })
        };
        (1..).zip(&self.nodes).map(list).collect()
    }

    pub fn publish(&self, nodes: &[Listed]) -> anyhow::Result<()> {
        let json = serde_json::to_string_pretty(&serde_json::json!({ "nodes": nodes }))? + "\n";
        credentials::write_private(&self.dir.join(LISTING), &json)
    }
}
