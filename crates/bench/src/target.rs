//! The cluster to run on, and which of its nodes each share uses.

use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::client::Nodes;
use crate::cluster::Node;
use crate::team::Share;

/// A share has at least this many nodes to turn to, if there are as many.
const MIN_NODES: usize = 12;

/// Each kind of address is in the same order. All but `sql` may be unknown.
#[derive(Default)]
pub struct Target {
    pub sql: Vec<String>,
    pub http: Vec<String>,
    pub flight: Vec<String>,
    /// The nodes, if the benchmark started them.
    pub local: Vec<Node>,
}

impl Target {
    pub fn local(nodes: Vec<Node>) -> Self {
        let all = |url: fn(&Node) -> &String| nodes.iter().map(url).cloned().collect();
        let (sql, http, flight) = (all(|n| &n.sql), all(|n| &n.http), all(|n| &n.flight));
        Self { sql, http, flight, local: nodes }
    }

    /// From a file of URLs between white space, which their schemes tell apart.
    pub fn listed_in(path: &Path) -> anyhow::Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("reading {path:?}"))?;
        let mut target = Self::default();
        for (number, line) in (1..).zip(text.lines()).filter(|(_, line)| !line.starts_with('#')) {
            for url in line.split_whitespace() {
                match url.split_once("://").unwrap_or_default().0 {
                    "postgresql" | "postgres" => target.sql.push(url.into()),
                    "http" | "https" => target.http.push(url.into()),
                    "grpc" | "grpc+tls" => target.flight.push(url.into()),
                    _ => anyhow::bail!(
                        "line {number} of {path:?} has a word that is not a postgresql://, \
                         http://, https://, grpc:// or grpc+tls:// URL"
                    ),
                }
            }
        }
        ensure!(!target.sql.is_empty(), "{path:?} has no postgresql:// URL");
        Ok(target)
    }

    pub fn nodes_of(&self, share: Share) -> anyhow::Result<Nodes> {
        let chosen = choose(self.sql.len(), share);
        let of = |urls: &[String]| -> Vec<_> {
            chosen.iter().filter_map(|index| urls.get(*index).cloned()).collect()
        };
        Ok(Nodes::parse(&of(&self.sql))?.with_flight(&of(&self.flight)))
    }
}

/// Shares split the nodes, so that probes and connections do not multiply with them. The split is
/// shuffled, for a list in order would give a share only one machine's or one zone's nodes.
fn choose(nodes: usize, share: Share) -> Vec<usize> {
    let mut order: Vec<_> = (0..nodes).collect();
    if share.count > 1 {
        order.shuffle(&mut SmallRng::seed_from_u64(0));
    }
    let slices = (MIN_NODES * share.count).div_ceil(nodes).min(share.count);
    let bound = |slice: usize| slice * nodes / share.count;
    (bound(share.index)..bound(share.index + slices)).map(|place| order[place % nodes]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_node_has_as_many_shares_and_every_share_nodes_to_turn_to() {
        for (nodes, count, sharers) in
            [(600, 12, 1), (60, 12, 3), (3, 12, 12), (50, 7, 2), (3, 1, 1)]
        {
            let mut shares_of = vec![0; nodes];
            for index in 0..count {
                let chosen = choose(nodes, Share { index, count });
                assert!(chosen.len() >= MIN_NODES.min(nodes));
                chosen.into_iter().for_each(|node| shares_of[node] += 1);
            }
            assert_eq!(shares_of, vec![sharers; nodes]);
        }
    }
}
