//! Calls that any replica of a group can answer.

use std::collections::BTreeMap;

use futures::future::join_all;
use tidemark_base::{Code, GroupId, NodeId, Result};
use tidemark_net::Request;

use crate::Node;

impl Node {
    /// Asks one replica of each unit's group, and the next whenever a node fails.
    pub(crate) async fn ask_replicas<U: Clone, R: Request>(
        &self,
        units: impl IntoIterator<Item = U>,
        group: impl Fn(&U) -> GroupId,
        request: impl Fn(Vec<U>) -> R,
    ) -> Result<Vec<R::Reply>> {
        let (mut left, mut replies): (Vec<U>, _) = (units.into_iter().collect(), Vec::new());
        let (mut failed, mut cause) = (Vec::new(), Code::RETRY.error("no replica can be read"));
        while !left.is_empty() {
            let mut shares = BTreeMap::<NodeId, Vec<U>>::new();
            for unit in left.drain(..) {
                let node =
                    self.replicas(group(&unit)).into_iter().find(|node| !failed.contains(node));
                shares.entry(node.ok_or_else(|| cause.clone())?).or_default().push(unit);
            }
            let calls =
                shares.iter().map(|(node, units)| self.net.call(*node, request(units.clone())));
            let answers = join_all(calls.collect::<Vec<_>>()).await;
            for ((node, units), answer) in shares.into_iter().zip(answers) {
                match answer {
                    Ok(reply) => replies.push(reply),
                    Err(error) => {
                        cause = error;
                        failed.push(node);
                        left.extend(units);
                    }
                }
            }
        }
        Ok(replies)
    }
}
