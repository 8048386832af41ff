//! A `TRUNCATE` that runs as a `DELETE`, and the loads into its streams, or into its tables that
//! make up their keys.
//!
//! It removes the rows that it has read, and its commit makes the streams forget their loads. Rows
//! that a load saved in between would stay without a record. So it also deletes the records, and
//! writes the ticket that each load takes to start: any load in between is then a conflict.
//! So is the very first, which creates the table of records.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray, new_null_array};
use tidemark_base::{Code, Epoch, Error, RelationId, Result};
use tidemark_catalog::access::load_id;
use tidemark_catalog::{Catalog, Change, Kind, Op, Relation};

use super::Connection;
use super::unsaved::Target;
use tidemark_sql::statement::Definition;

/// The loads into some streams, at one epoch.
pub struct Loads {
    ledger: Arc<Relation>,
    read_at: Epoch,
    ids: Vec<String>,
    records: Vec<RecordBatch>,
}

impl Connection {
    /// Other keyed tables get every file whole, whatever its record says.
    pub(super) async fn forget_loads_of_keyed(
        &mut self,
        catalog: &Catalog,
        names: &[String],
    ) -> Result<()> {
        let mut tables = Vec::new();
        for name in names {
            let table = catalog.find(name)?;
            if let Kind::Keyed { primary_key } = &table.kind
                && primary_key.iter().any(|at| table.default_at(*at).is_some())
            {
                tables.push(table.id);
            }
        }
        if tables.is_empty() {
            return Ok(());
        }
        // `CheckNoLoads` is a definition, beside which a large table could not be emptied.
        if !self.shared.node.catalog().await?.has_load_ledger() {
            self.transaction.expects_no_loads = true;
            return Ok(());
        }
        let loads = self.read_loads(&tables).await?;
        loads.map_or(Ok(()), |loads| self.forget_loads(loads))
    }

    /// Fails if the cluster's first load has begun since such a table was truncated.
    pub(super) async fn check_no_first_load(&mut self) -> Result<()> {
        if self.transaction.expects_no_loads && self.shared.node.catalog().await?.has_load_ledger()
        {
            return Err(Code::RETRY.error("a load has begun during the TRUNCATE"));
        }
        Ok(())
    }

    /// It takes no right, as the client sees nothing of them.
    pub(super) async fn read_loads(&mut self, streams: &[RelationId]) -> Result<Option<Loads>> {
        let snapshot = self.shared.node.snapshot(&[]).await?;
        let (catalog, read_at) = (snapshot.catalog.clone(), snapshot.epoch);
        if !catalog.has_load_ledger()
            && !self.transaction.draft.over(catalog.clone()).has_load_ledger()
        {
            self.draft(&Definition::EndTruncation(Change::CheckNoLoads.into())).await?;
        }
        let ledger = catalog.live().find(|it| it.is_sound_load_ledger());
        let Some(ledger) = ledger.filter(|it| !self.transaction.draft.touches(it.id)) else {
            return Ok(None);
        };
        let streams = streams.iter().filter_map(|id| catalog.get(*id).ok());
        let ids: Vec<_> = streams.map(|it| load_id(it.oid(), it.truncations)).collect();
        let sql = format!(
            "SELECT * FROM public.{} WHERE table_id IN ('{}')",
            ledger.name,
            ids.join("','")
        );
        let records = self.read_for_server(&sql, snapshot).await?;
        Ok(Some(Loads { ledger: ledger.clone(), read_at, ids, records }))
    }

    pub(super) fn forget_loads(&mut self, loads: Loads) -> Result<()> {
        let Loads { ledger, read_at, ids, records } = loads;
        let key = [StringArray::from(ids.clone()), StringArray::from(vec![""; ids.len()])];
        let rest = ledger.columns[2..].iter();
        let rest = rest.map(|column| new_null_array(&column.data_type.arrow(), ids.len()));
        let tickets = key.into_iter().map(|it| Arc::new(it) as ArrayRef).chain(rest).collect();
        let records = records.iter().map(|it| (Op::Delete { read_at }, it.columns().to_vec()));
        let mut parts = records.chain([(Op::Upsert { read_at: Some(read_at) }, tickets)]);
        let mut unsaved = self.take_unsaved();
        unsaved.bind(&ledger, true);
        let pushed = parts.try_for_each(|(op, columns)| {
            let rows = RecordBatch::try_new(ledger.schema(), columns).map_err(Error::internal)?;
            let target = Target {
                table: ledger.clone(),
                op,
                read_clock: None,
                is_drafted: false,
                has_views: false,
                listing: super::unsaved::Listing::No,
                stays_whole: false,
            };
            if rows.num_rows() == 0 { Ok(()) } else { unsaved.push(target, rows) }
        });
        self.transaction.unsaved = Some(unsaved);
        pushed
    }
}
