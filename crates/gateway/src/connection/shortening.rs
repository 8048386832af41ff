//! A first or shorter retention for a view that others read. Those are filled again from the new
//! view, so they would go without the rows that this retention takes at once.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Code, Result};
use tidemark_catalog::{Relation, Retention};
use tidemark_node::ViewOptions;

use super::Connection;
use crate::statement::{qualified, quote};

/// Rows that would expire this soon count too, as the fill may have to wait.
const FILL_STARTS_WITHIN: Duration = Duration::from_secs(600);

fn keeps_as_long(old: &Relation, new: &Relation) -> bool {
    let nominal = |it: &Relation| it.retention.map(Retention::nominal);
    old.time_column == new.time_column
        && nominal(old).zip(nominal(new)).is_some_and(|(was, is)| was <= is)
}

impl Connection {
    /// Fails with `55000` if a replacement's retention would take rows from the view's readers.
    pub(super) async fn check_shortening(
        &self,
        name: &str,
        query: &str,
        options: &ViewOptions,
    ) -> Result<()> {
        if !options.replaces || options.forgets_expired || options.retention.is_none() {
            return Ok(());
        }
        let catalog = self.shared.node.catalog().await?;
        let Ok(old) = catalog.find(name).cloned() else { return Ok(()) };
        let is_reader = |it: &&Arc<Relation>| it.sources().contains(&old.id);
        let reader = catalog.live().find(is_reader).filter(|_| old.is_materialized());
        let Some(reader) = reader.map(|it| it.name.clone()) else { return Ok(()) };
        self.authorize(|rights| rights.check_owner(&old)).await?;
        let (own_name, query) = (name.to_owned(), query.to_owned());
        let (options, zone) = (options.clone(), self.settings.zone);
        let describe = move || options.describe(&catalog, &own_name, &query, zone);
        let new = self.shared.binding.run(false, describe).await?;
        let time = new.time_column.zip(new.retention).filter(|_| !keeps_as_long(&old, &new));
        let Some((time, retention)) = time else { return Ok(()) };

        let snapshot = self.shared.node.flush().await?;
        let cutoff_us = retention.cutoff(snapshot.now() + FILL_STARTS_WITHIN).0;
        let mut sql = format!("SELECT 1 FROM {}", qualified(&snapshot.catalog, name));
        // Nothing tells the rows' times in a column that the view has yet to gain.
        if let Some(column) = old.columns.get(time).filter(|it| it.name == new.columns[time].name) {
            let column = quote(&column.name);
            sql += &format!(
                " WHERE CASE WHEN isfinite({column}) THEN extract(epoch FROM {column}) * 1000000 \
                 < {cutoff_us} ELSE {column} = '-infinity' END"
            );
        }
        let advice = "to go on all the same, put forget_expired among its options";
        match self.read_for_server(&(sql + " LIMIT 1"), snapshot).await {
            Ok(rows) if rows.iter().all(|it| it.num_rows() == 0) => Ok(()),
            Ok(_) => Err(Code::WRONG_STATE.error(format!(
                "materialized view {reader} would lose what the rows of {name} that are past the \
                 new retention gave it; {advice}"
            ))),
            Err(error) => Err(error.code.error(format!(
                "{name} must be read to tell what {reader} would lose by the new retention, but: \
                 {}; {advice}",
                error.message
            ))),
        }
    }
}
