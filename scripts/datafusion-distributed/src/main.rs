//! Without arguments this is a worker, which prints its URL. With the workers' URLs it is their
//! coordinator, which answers each line of SQL on its input with an Arrow stream on its output.
//! A statement that fails ends it.

use std::io::{BufWriter, Write, stdin, stdout};

use datafusion::arrow::ipc::writer::StreamWriter;
use datafusion::execution::SessionStateBuilder;
use datafusion::prelude::{SessionConfig, SessionContext};
use datafusion_distributed::{DistributedExt, SessionStateBuilderExt, Worker, WorkerResolver};
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use url::Url;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Outcome = Result<(), Box<dyn std::error::Error>>;

struct Workers(Vec<Url>);

impl WorkerResolver for Workers {
    fn get_urls(&self) -> datafusion::error::Result<Vec<Url>> {
        Ok(self.0.clone())
    }
}

#[tokio::main]
async fn main() -> Outcome {
    let urls = std::env::args().skip(1).map(|it| it.parse()).collect::<Result<Vec<_>, _>>()?;
    if urls.is_empty() { work().await } else { coordinate(Workers(urls)).await }
}

async fn work() -> Outcome {
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into())?.with_nodelay(Some(true));
    println!("http://{}", incoming.local_addr()?);
    let worker = Worker::default().into_worker_server();
    Ok(Server::builder().add_service(worker).serve_with_incoming(incoming).await?)
}

async fn coordinate(workers: Workers) -> Outcome {
    let state = SessionStateBuilder::new()
        .with_config(SessionConfig::from_env()?)
        .with_default_features()
        .with_distributed_worker_resolver(workers)
        .with_distributed_planner()
        .build();
    let session = SessionContext::from(state);
    for sql in stdin().lines() {
        let query = session.sql(&sql?).await?;
        let planned = query.schema().inner().clone();
        let batches = query.collect().await?;
        let schema = batches.first().map_or(planned, |batch| batch.schema());
        let mut writer = StreamWriter::try_new(BufWriter::new(stdout().lock()), &schema)?;
        batches.iter().try_for_each(|batch| writer.write(batch))?;
        writer.into_inner()?.flush()?;
    }
    Ok(())
}
