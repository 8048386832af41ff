//! What a client can ask of a node.

use futures::future::try_join;

use super::{Connection, Failure, Parameter, Place, Table};

/// One exchange with a node. The futures that are joined below are sent in order, unawaited, which
/// saves their round trips.
pub trait Request<L = Connection>: Sync {
    type Reply;

    fn send(&self, connection: &mut L)
    -> impl Future<Output = Result<Self::Reply, Failure>> + Send;
}

/// A statement without a result.
pub struct Execute<'a>(pub &'a str);

impl Request for Execute<'_> {
    type Reply = ();

    async fn send(&self, connection: &mut Connection) -> Result<(), Failure> {
        connection.execute(self.0).await
    }
}

/// A setting's value.
pub struct Show<'a>(pub &'a str);

impl Request for Show<'_> {
    type Reply = Option<String>;

    async fn send(&self, connection: &mut Connection) -> Result<Self::Reply, Failure> {
        connection.show(self.0).await
    }
}

/// A query whose epoch does not matter.
pub struct Select<'a>(pub &'a str, pub &'a [Parameter<'a>]);

impl Request for Select<'_> {
    type Reply = Table;

    async fn send(&self, connection: &mut Connection) -> Result<Table, Failure> {
        let statement = connection.prepare(self.0, self.1).await?;
        connection.rows(&statement, self.1).await
    }
}

/// A query, and the epoch that it read. `current_epoch()` cannot tell that of an empty result.
pub struct Read<'a>(pub &'a str, pub &'a [Parameter<'a>]);

impl Request for Read<'_> {
    type Reply = (Table, u64);

    async fn send(&self, connection: &mut Connection) -> Result<(Table, u64), Failure> {
        let statement = connection.prepare(self.0, self.1).await?;
        let shown = connection.show("last_read_epoch");
        let (table, text) = try_join(connection.rows(&statement, self.1), shown).await?;
        let epoch = text.as_ref().and_then(|text| text.parse().ok());
        let malformed = || Failure::Malformed(format!("SHOW last_read_epoch gave {text:?}"));
        Ok((table, epoch.ok_or_else(malformed)?))
    }
}

/// A request on a connection that is set to read one epoch from then on.
pub struct AtEpoch<R>(pub u64, pub R);

impl<R: Request> Request for AtEpoch<R> {
    type Reply = R::Reply;

    async fn send(&self, connection: &mut Connection) -> Result<R::Reply, Failure> {
        connection.execute(&format!("SET read_epoch = {}", self.0)).await?;
        self.1.send(connection).await
    }
}

/// A statement in one text with its name.
pub struct Write<'a> {
    pub name: &'a str,
    pub sql: &'a str,
}

impl Request for Write<'_> {
    type Reply = Place;

    async fn send(&self, connection: &mut Connection) -> Result<Place, Failure> {
        let text = format!("SET LOCAL write_id = '{}'; {}", self.name, self.sql);
        let place = async { Place::of(connection.show("last_write").await) };
        Ok(try_join(connection.execute(&text), place).await?.1)
    }
}
