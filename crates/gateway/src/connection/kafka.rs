//! The commands for sources and sinks.

use tidemark_base::Result;
use tidemark_kafka::Command;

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
