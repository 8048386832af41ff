//! Emptying a node's folder without deleting what may be some cluster's only copy.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidemark_base::fs;
use tidemark_cluster::requests;
use tidemark_meta::NodeRecord;

use crate::{IDENTITY, LOG, META, Node, REPLICAS};

const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// Is answered before a node has joined.
#[derive(Serialize, Deserialize)]
struct FindSetAside;

requests! {
    FindSetAside => Option<String>, 823, Control;
}

impl Node {
    pub(crate) fn serve_set_aside(self: &Arc<Self>) {
        self.net.serve_with(self, |node, _, _: FindSetAside| async move {
            let names = node.dir.read_dir()?.flatten().map(|it| it.file_name().into_string());
            Ok(names.flatten().filter(|it| it.starts_with("untraced.")).max())
        });
    }

    /// Says which of these nodes seem empty only because their data is set aside.
    pub(crate) async fn describe_set_aside(&self, nodes: Vec<&NodeRecord>) -> Vec<String> {
        let ask = async |NodeRecord { address, .. }: &NodeRecord| {
            let answer = self.net.call_address(address, FindSetAside);
            let folder = tokio::time::timeout(ANSWER_WITHIN, answer).await.ok()?.ok()??;
            Some(format!(
                "{address} has set its data aside in {folder}, as its identity was lost; that may be \
                 newer than the other nodes' data, so keep it, whatever `recover` gives up"
            ))
        };
        join_all(Vec::from_iter(nodes.into_iter().map(ask))).await.into_iter().flatten().collect()
    }
}

/// Moves a closed folder's data into a new one within it, and returns that. The log shows that this
/// is due, so it goes last, and the next start finishes what a crash has cut short.
pub(crate) fn set_aside(dir: &Path) -> io::Result<PathBuf> {
    let mut number = 1;
    let aside = loop {
        let aside = dir.join(format!("untraced.{number}"));
        if !aside.join(LOG).try_exists()? {
            break aside;
        }
        number += 1;
    };
    fs::create_dir(&aside)?;
    for name in [REPLICAS, META, IDENTITY, LOG] {
        let (from, to) = (dir.join(name), aside.join(name));
        if from.try_exists()? {
            std::fs::rename(&from, &to)?;
            fs::sync_parent(&to).and_then(|()| fs::sync_parent(&from))?;
        }
    }
    Ok(aside)
}
