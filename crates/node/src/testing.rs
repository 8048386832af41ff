//! Nodes for unit tests, on real sockets and disks.

use std::path::PathBuf;
use std::sync::Arc;

use crate::{Config, Node};

pub const SECRET: &[u8] = b"a secret for tests";

pub async fn start(dir: PathBuf, others: &[Arc<Node>]) -> Arc<Node> {
    let config = Config {
        dir,
        listen: "127.0.0.1:0".into(),
        advertise: None,
        join: others.iter().map(|node| node.net().address().into()).collect(),
        zone: String::new(),
        memory_bytes: 1 << 30,
        instance_credentials: false,
        secret: SECRET.into(),
    };
    Node::start(config, tokio::runtime::Handle::current()).await.unwrap()
}
