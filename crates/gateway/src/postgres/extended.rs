//! The extended protocol: prepared statements, and the portals that run them.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::common::ScalarValue;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{BindComplete, CloseComplete, ParseComplete};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::Column;
use tidemark_query::Kept;

use super::arrays::{array_of, element_of, read_list};
use super::reply::{Completion, Cursor};
use super::types::{self, Formats};
use super::wire::{Body, violation};
use super::{Client, asyncpg, padding, wait};
use tidemark_session::connection::{Block, MAX_PREPARED, Prepared, Reply, list_parameters};
use tidemark_sql::statement::Statement;
use tidemark_sql::value::excerpt;

/// The most open portals on one connection.
const MAX_PORTALS: usize = 100;

/// A prepared statement, and the types of its parameters and columns as the client knows them.
pub struct Named {
    prepared: Prepared,
    parameter_oids: Vec<u32>,
    /// The parameters of type `bpchar` that must not end in a blank.
    unpadded: BTreeSet<usize>,
    columns: Option<Vec<Column>>,
    _memory: Option<Kept>,
}

pub struct Portal {
    statement: Arc<Named>,
    formats: Formats,
    /// Until it is first executed.
    parameters: Option<Vec<ScalarValue>>,
    cursor: Option<Cursor>,
    /// How many its transaction had made when it was opened.
    pub savepoints_made: u64,
    _memory: Option<Kept>,
}

impl Named {
    pub fn is_write(&self) -> bool {
        self.prepared.statement.is_write()
    }
}

impl Portal {}

impl Client {
    pub(super) async fn parse(&mut self, mut body: Body) -> Result<()> {
        let (name, sql, oids) = (body.string()?, body.raw_string()?, body.list(Body::int)?);
        body.end()?;
        if name.is_empty() {
            self.statements.remove("");
        }
        let (sql, oids) = asyncpg::lookup_of_types(&sql).unwrap_or((&sql, oids));
        let mut statements = self.connection.parse(sql).await?;
        let is_write = statements.iter().any(Statement::is_write);
        let named = match statements.pop().filter(|_| statements.is_empty()) {
            Some(statement) => self.prepare(&name, statement, &oids, sql.len()).await,
            None => Err(Code::SYNTAX_ERROR
                .error("cannot insert multiple commands into a prepared statement")),
        };
        let named = named.inspect_err(|_| self.connection.note_write(is_write))?;
        self.statements.insert(name, Arc::new(named));
        self.wire.send(ParseComplete::new());
        Ok(())
    }

    async fn prepare(
        &mut self,
        name: &str,
        mut statement: Statement,
        oids: &[i32],
        sql_bytes: usize,
    ) -> Result<Named> {
        if self.statements.contains_key(name) {
            return Err(Code(*b"42P05")
                .error(format!("prepared statement {} already exists", excerpt(name))));
        }
        if self.statements.len() >= MAX_PREPARED && !name.is_empty() {
            return Err(too_many(MAX_PREPARED, "prepared statements"));
        }
        let lists = statement.query().map(list_parameters).unwrap_or_default();
        let hint = |(index, &oid): (usize, &i32)| match lists.contains(&index) {
            true => types::declared(element_of(oid as u32)?),
            false => types::declared(oid as u32),
        };
        let hints = oids.iter().enumerate().map(hint).collect::<Result<Vec<_>>>()?;
        let unpadded = match &mut statement {
            Statement::Planned(query, _) | Statement::Declare { query, .. } => {
                padding::adapt(query, oids)?
            }
            _ => BTreeSet::new(),
        };
        let Self { wire, interrupt, connection, .. } = self;
        let mut prepared =
            wait(wire, interrupt, pin!(connection.prepare_to_describe(statement, &hints))).await?;
        prepared.can_read = types::are_alike;
        let oid = |(index, &data_type)| match hints.get(index) {
            Some(&Some(_)) => oids[index] as u32,
            _ if lists.contains(&index) => array_of(types::describe(data_type).0),
            _ => types::describe(data_type).0,
        };
        let parameter_oids = prepared.parameters.iter().enumerate().map(oid).collect();
        let columns = async { Ok(self.connection.columns_for_any_values(&prepared).await) };
        let columns = wait(&mut self.wire, &self.interrupt, Box::pin(columns).as_mut()).await?;
        // The next statement takes the place of one without a name.
        let keep = || self.connection.keep_statement(Some(&prepared), name.len() + sql_bytes);
        let _memory = (!name.is_empty()).then(keep).transpose()?;
        Ok(Named { prepared, parameter_oids, unpadded, columns, _memory })
    }

    pub(super) fn bind(&mut self, mut body: Body) -> Result<()> {
        let (name, statement) = (body.string()?, self.statement(&body.string()?)?);
        let is_write = statement.is_write();
        let portal = self.open_portal(&name, statement, body);
        let portal = portal.inspect_err(|_| self.connection.note_write(is_write))?;
        self.portals.insert(name, portal);
        self.wire.send(BindComplete::new());
        Ok(())
    }

    fn open_portal(&self, name: &str, statement: Arc<Named>, mut body: Body) -> Result<Portal> {
        let prepared = &statement.prepared;
        self.connection.check_not_failed(&prepared.statement)?;
        if !name.is_empty() && self.portals.contains_key(name) {
            return Err(Code(*b"42P03").error(format!("portal {} already exists", excerpt(name))));
        }
        if !name.is_empty() && self.portals.len() >= MAX_PORTALS {
            return Err(too_many(MAX_PORTALS, "open portals"));
        }
        let keep = || self.connection.session().keep(name.len() + body.0.len());
        let _memory = (!name.is_empty()).then(keep).transpose()?;
        let (codes, values) = (body.list(Body::short)?, body.list(Body::value)?);
        let parameters =
            self.read_parameters(&statement, &Formats::new(codes, values.len())?, &values)?;
        let formats = match (body.list(Body::short)?, &prepared.columns) {
            (codes, Some(columns)) => Formats::new(codes, columns.len())?,
            (_, None) => Formats::default(),
        };
        body.end()?;
        let (parameters, savepoints_made) = (Some(parameters), self.connection.savepoints_made());
        Ok(Portal { statement, formats, parameters, cursor: None, savepoints_made, _memory })
    }

    fn read_parameters(
        &self,
        Named { prepared, parameter_oids, unpadded, .. }: &Named,
        formats: &Formats,
        values: &[Option<Bytes>],
    ) -> Result<Vec<ScalarValue>> {
        let (supplied, required) = (values.len(), prepared.parameters.len());
        if supplied != required {
            return Err(violation(format!(
                "bind message supplies {supplied} parameters, but the statement requires {required}"
            )));
        }
        let read = |index: usize| {
            let (data_type, zone) = (prepared.parameters[index], self.connection.settings().zone);
            let is_list = prepared.list_parameters.contains(&index);
            let (value, oid) = (values[index].as_deref(), parameter_oids[index]);
            let read = if is_list { read_list } else { types::read_value };
            padding::check_unpadded(value.filter(|_| unpadded.contains(&index)))
                .and_then(|()| read(value, formats.of(index), (oid, data_type), zone))
                .map_err(|error| error.code.error(format!("parameter ${}: {error}", index + 1)))
        };
        (0..required).map(read).collect()
    }

    pub(super) fn describe(&mut self, mut body: Body) -> Result<()> {
        let (statement, formats) = match (body.byte()?, body.string()?) {
            (b'S', name) => {
                let statement = self.statement(&name)?;
                statement.prepared.check_describable()?;
                self.wire.send(ParameterDescription::new(statement.parameter_oids.clone()));
                (statement, Formats::default())
            }
            (b'P', name) if let Ok(cursor) = self.connection.cursor(&name) => {
                self.wire.send(types::row_description(&cursor.columns, &Formats::default()));
                return Ok(());
            }
            (b'P', name) => {
                let portal = self.portals.get(&name).ok_or_else(|| no_such_portal(&name))?;
                (portal.statement.clone(), portal.formats.clone())
            }
            _ => return Err(violation("invalid DESCRIBE message subtype")),
        };
        match &statement.columns {
            Some(columns) => self.wire.send(types::row_description(columns, &formats)),
            None => self.wire.send(NoData::new()),
        }
        Ok(())
    }

    pub(super) async fn execute(&mut self, mut body: Body) -> Result<()> {
        let (name, limit) = (body.string()?, body.int()?);
        body.end()?;
        if let Some(portal) = self.portals.get(&name) {
            self.connection.check_not_failed(&portal.statement.prepared.statement)?;
        }
        let mut portal = self.portals.remove(&name).ok_or_else(|| no_such_portal(&name))?;
        let completion =
            self.advance(&mut portal, if limit > 0 { limit as u64 } else { u64::MAX }).await?;
        if self.connection.has_changes() && self.transaction_ends_next().await? {
            self.sync().await?;
        }
        self.portals.insert(name, portal);
        self.complete(completion);
        Ok(())
    }

    async fn advance(&mut self, portal: &mut Portal, limit: u64) -> Result<Completion> {
        if let Some(parameters) = portal.parameters.take() {
            let prepared = &portal.statement.prepared;
            self.check_not_split(&prepared.statement, limit)?;
            let is_last = self.is_last(&prepared.statement).await?;
            let Self { wire, interrupt, connection, .. } = self;
            let reply = {
                let work = pin!(connection.execute(prepared, parameters, is_last));
                super::wait_for(super::is_query(&prepared.statement), wire, interrupt, work).await?
            };
            let output = match reply {
                Reply::Rows(output) => output,
                Reply::Done("SELECT") => return Err(self.connection.lacks_result()),
                reply => return self.follow(reply).await,
            };
            prepared.check_result(&output.columns)?;
            portal.cursor = Some(Cursor::new(output));
        }
        match &mut portal.cursor {
            Some(cursor) => self.send_rows(cursor, &portal.formats, limit).await,
            None => Err(Code::WRONG_STATE.error("the portal has already been run")),
        }
    }

    /// Whether an implicit transaction ends after a statement, if that matters to it.
    async fn is_last(&mut self, statement: &Statement) -> Result<bool> {
        let matters = match statement {
            Statement::CopyFrom { .. } => false,
            _ if statement.is_write() => return self.transaction_ends_next().await,
            Statement::Define(_) | Statement::DiscardAll => true,
            _ => self.connection.settings().write_id.is_some(),
        };
        Ok(matters
            && self.connection.block() == Block::None
            && (self.transaction_ends_next().await? || self.wire.has_sync()))
    }

    /// Whether the next message ends an implicit transaction. Waiting for it is safe: a client that
    /// wants this statement's reply must first send Flush or Sync.
    async fn transaction_ends_next(&mut self) -> Result<bool> {
        Ok(self.connection.block() == Block::None
            && self.interrupt.guard(self.wire.peek()).await? == b'S')
    }

    pub(super) fn close(&mut self, mut body: Body) -> Result<()> {
        match (body.byte()?, body.string()?) {
            (b'S', name) => _ = self.statements.remove(&name),
            (b'P', name) => _ = self.portals.remove(&name),
            _ => return Err(violation("invalid CLOSE message subtype")),
        }
        self.wire.send(CloseComplete::new());
        Ok(())
    }

    fn statement(&self, name: &str) -> Result<Arc<Named>> {
        self.statements.get(name).cloned().ok_or_else(|| no_such_statement(name))
    }
}

pub fn no_such_statement(name: &str) -> Error {
    Code(*b"26000").error(format!("prepared statement {} does not exist", excerpt(name)))
}

fn no_such_portal(name: &str) -> Error {
    Code(*b"34000").error(format!("portal {} does not exist", excerpt(name)))
}

fn too_many(limit: usize, what: &str) -> Error {
    Code::LIMIT_EXCEEDED.error(format!("a connection can have at most {limit} {what}"))
}
