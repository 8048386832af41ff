//! The commands for sources and sinks.

use tidemark_base::{Code, Result};
use tidemark_catalog::Catalog;
use tidemark_kafka::{Command, check_rejects_table};

use super::Connection;

impl Connection {
    pub(super) async fn run_kafka_command(&mut self, command: &Command) -> Result<()> {
        let catalog = self.shared.node.catalog().await?;
        catalog.check_open()?;
        match command.check_name(&catalog) {
            Err(error) if command.may_skip => self.skip(error),
            _ => command.run(&self.shared.node, self.user.role, self.settings.zone).await?,
        }
        Ok(())
    }
}

/// Refuses an ALTER after which a table could not take its source's rejects. One that is unfit already
/// may take several steps to mend.
pub(super) fn check_rejects_still_fit(before: &Catalog, after: &Catalog) -> Result<()> {
    for source in before.sources.values() {
        let fits = |catalog: &Catalog| check_rejects_table(catalog.get(source.rejects)?);
        if let (Ok(()), Err(unfit)) = (fits(before), fits(after)) {
            return Err(Code::DEPENDENT_OBJECTS
                .error(format!("source {} would stop, as {unfit}", source.name)));
        }
    }
    Ok(())
}
