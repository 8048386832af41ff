//! The model of Halvard's views and queries. Each share models its own substations.

mod families;
mod input;
mod model;
mod outside;
mod pooled;
mod queries;
mod singles;
mod tally;
#[cfg(test)]
mod tests;
mod views;

use tokio::task::spawn_blocking;

use self::input::Input;
pub use self::outside::Outside;
use self::queries::Gathered;
pub use self::views::{dashboards, whole};
use super::expected::Expected;
use super::written::Written;
use crate::team::Team;
use crate::workload::Question;
use crate::workload::halvard::{Halvard, Topic};

/// Tells the first share the rows of the answer, unless ties leave it open.
pub async fn answer(
    team: &Team,
    halvard: &Halvard,
    written: Written,
    question: Question,
) -> anyhow::Result<Option<Vec<Expected>>> {
    let input = Input::new(halvard, written);
    let (own, input) = spawn_blocking(move || (input.gather(&question), input)).await?;
    let all = team.gather(own).await?.into_iter().reduce(Gathered::merge);
    Ok(all.and_then(|all| all.answer(Topic::of(&question), &input.grid)))
}
