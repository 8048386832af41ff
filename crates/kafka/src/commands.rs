//! `CREATE`, `ALTER` and `DROP SOURCE`. Options are tried on the brokers before they are stored.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use itertools::Itertools;
use tidemark_base::{Code, RelationId, Result};
use tidemark_catalog::access::RoleId;
use tidemark_catalog::{Catalog, KafkaOptions, Relation, Source, SourceChange};
use tidemark_ingest::records::Format;
use tidemark_node::Node;
use tidemark_sql::Zone;
use tidemark_sql::lexer::quote;

use crate::options::{SourceOptions, Start, invalid};
use crate::registry::Registry;
use crate::rejects;
use crate::topic::{Description, Topic};

#[derive(Clone, Debug)]
pub struct Command {
    pub name: String,
    pub action: Action,
    /// Whether it says `IF EXISTS` or `IF NOT EXISTS`.
    pub may_skip: bool,
}

#[derive(Clone, Debug)]
pub enum Action {
    Create {
        table: String,
        rejects: String,
        options: KafkaOptions,
    },
    Set(KafkaOptions),
    Reset(Vec<String>),
    /// Goes on without the records that the brokers have dropped.
    Accept,
    Drop,
}

impl Command {
    pub fn tag(&self) -> &'static str {
        match self.action {
            Action::Create { .. } => "CREATE SOURCE",
            Action::Set(_) | Action::Reset(_) | Action::Accept => "ALTER SOURCE",
            Action::Drop => "DROP SOURCE",
        }
    }

    /// Fails if its name is taken, or is not, when it should be.
    pub fn check_name(&self, catalog: &Catalog) -> Result<()> {
        match self.action {
            Action::Create { .. } => catalog.check_no_source(&self.name),
            _ => catalog.find_source(&self.name).map(drop),
        }
    }

    /// `author` must be an administrator, whose session is in `zone`.
    pub fn run<'a>(
        &'a self,
        node: &'a Node,
        author: RoleId,
        zone: Zone,
    ) -> BoxFuture<'a, Result<()>> {
        let change = async move {
            let catalog = node.catalog().await?;
            self.check_name(&catalog)?;
            let Action::Create { table, rejects, options } = &self.action else {
                return self.alter(&catalog).await;
            };
            let mut source = self.create(catalog.find(table)?, options.clone(), zone).await?;
            source.rejects = find_or_create_rejects(node, rejects, author).await?;
            Ok(SourceChange::Create(Arc::new(Source { regions: node.regions(), ..source })))
        };
        async move { node.change_source(change.await?).await }.boxed()
    }

    async fn create(
        &self,
        table: &Relation,
        mut options: KafkaOptions,
        zone: Zone,
    ) -> Result<Source> {
        if table.is_view() || table.is_load_ledger() {
            let message = format!("a source cannot write to \"{}\"", table.name);
            return Err(Code::WRONG_OBJECT_TYPE.error(message));
        }
        let start = Start::new(options.0.remove("start").as_deref())?;
        if zone != Zone::UTC {
            options.0.entry("time_zone".into()).or_insert(zone.into());
        }
        if let Format::Csv { .. } = SourceOptions::new(&options)?.reading.format {
            // The records gain no field when the table gains a column.
            let names = table.declared_columns().map(|(_, column)| quote(&column.name)).join(", ");
            options.0.entry("columns".into()).or_insert(names);
        }
        let topic = try_options(&options, table).await?;
        let Description { id: topic_id, partitions } = topic.describe().await?;
        let starts = match start {
            Start::Latest => topic.ends(0..partitions).await?,
            Start::At(given) if given.keys().any(|partition| *partition >= partitions) => {
                return Err(invalid(format!("the topic has only {partitions} partitions")));
            }
            Start::At(given) => {
                topic.check_has(&given).await?;
                topic.starts(0..partitions).await?.into_iter().chain(given).collect()
            }
        };
        let (name, (id, rejects, regions)) = (self.name.clone(), Default::default());
        Ok(Source { id, name, table: table.id, rejects, options, topic_id, starts, regions })
    }

    async fn alter(&self, catalog: &Catalog) -> Result<SourceChange> {
        let old = catalog.find_source(&self.name)?.clone();
        let mut new = Source::clone(&old);
        match &self.action {
            Action::Drop => return Ok(SourceChange::Drop(old.id)),
            Action::Set(options) => new.options.0.extend(options.0.clone()),
            Action::Reset(names) => new.options.0.retain(|name, _| !names.contains(name)),
            Action::Create { .. } | Action::Accept => {}
        }
        let topic = try_options(&new.options, catalog.get(new.table)?).await?;
        let partitions = topic.partitions(new.topic_id).await?;
        if let Action::Accept = self.action {
            new.skip_to(&topic.starts(0..partitions).await?);
        }
        Ok(SourceChange::Replace { old, new: Arc::new(new) })
    }
}

async fn try_options(options: &KafkaOptions, table: &Relation) -> Result<Topic> {
    let options = SourceOptions::new(options)?;
    options.reading.check(table)?;
    if let Some(address) = &options.registry {
        Registry::new(address)?.check().await?;
    }
    Topic::connect(&options.address).await
}

async fn find_or_create_rejects(node: &Node, name: &str, creator: RoleId) -> Result<RelationId> {
    match node.create_table(Relation { creator, ..rejects::new_table(name)? }).await {
        Err(error) if error.code != Code::DUPLICATE_TABLE => return Err(error),
        _ => {}
    }
    let table = node.catalog().await?.find(name)?.clone();
    rejects::check_table(&table).map(|()| table.id)
}
