//! Giving a table that is restored by itself the records of the loads whose rows it has.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, StringArray, new_null_array};
use arrow::compute::{filter, is_not_null};
use tidemark_base::{Code, Error, RegionId, Result};
use tidemark_catalog::Relation;
use tidemark_catalog::access::load_id;
use tidemark_epoch::compute_off_thread;

use super::AdoptLoads;
use super::files::Decoder;
use super::restoring::{GROUP_MEMORY_BYTES, writes_of};
use crate::Backups;
use tidemark_node::restored::is_being_restored;

impl Backups {
    pub(crate) async fn adopt_loads(self: Arc<Self>, asked: AdoptLoads) -> Result<()> {
        let AdoptLoads { backup, number, ledger: old, load_id: from, table, parquet, .. } = asked;
        let (table, old) = (self.node.catalog().await?.get(table)?.clone(), Arc::new(old));
        if !is_being_restored(&table) {
            return Err(Code::WRONG_STATE.error("the table's fence has been lifted"));
        }
        let (_file, budget) =
            (self.node.budgets.connections.charge(parquet.len()), &self.node.budgets.queries);
        let _memory = budget.reserve(GROUP_MEMORY_BYTES.min(budget.limit_bytes())).await?;
        let (decoder, to) = (Decoder::new(parquet)?, load_id(table.oid(), table.truncations));
        for group in 0..decoder.groups() {
            let own = (decoder.clone(), old.clone());
            let rows = compute_off_thread(move || own.0.rows(group, &own.1)).await?;
            let moved = |id: Option<&str>| {
                let rest = id?.strip_prefix(&from)?;
                (rest.is_empty() || rest.starts_with(' ')).then(|| format!("{to}{rest}"))
            };
            let ids: StringArray = rows.column(0).as_string::<i32>().iter().map(moved).collect();
            let is_own = is_not_null(&ids).map_err(Error::internal)?;
            if is_own.true_count() == 0 {
                continue;
            }
            let (ledger, mut columns) = (self.ledger_like(&old).await?, Vec::new());
            columns.push(filter(&ids, &is_own).map_err(Error::internal)?);
            for column in &ledger.columns[1..] {
                columns.push(match rows.column_by_name(&column.name) {
                    Some(values) => filter(values, &is_own).map_err(Error::internal)?,
                    None => new_null_array(&column.data_type.arrow(), is_own.true_count()),
                });
            }
            let rows = RecordBatch::try_new(ledger.schema(), columns).map_err(|_| {
                Code::WRONG_STATE.error(format!("{} has other columns than it had", old.name))
            })?;
            let name = format!("restore-{backup}-{}-loads{number}:{group}", table.id);
            for (region, write) in writes_of(&ledger, &rows, &self.node.homes()?, RegionId(0))? {
                self.save_restored(region, write, &name).await?;
            }
        }
        Ok(())
    }

    async fn ledger_like(&self, old: &Relation) -> Result<Arc<Relation>> {
        if self.node.catalog().await?.find(&old.name).is_err() {
            let new = Relation::new(&old.name, old.columns.clone(), old.kind.clone());
            match self.node.create_table(Relation { design: old.design.clone(), ..new }).await {
                Err(error) if error.code == Code::DUPLICATE_TABLE => {
                    self.node.await_definitions().await.map(drop)?
                }
                outcome => outcome?,
            }
        }
        self.node.catalog().await?.find(&old.name).cloned()
    }
}
