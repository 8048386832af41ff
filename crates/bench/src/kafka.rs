//! Readings that reach the cluster through a Kafka topic, one record each.
//!
//! No client learns where a source has saved a record. So each reading names its partition, and a
//! view counts them. That count is the offset to which an epoch has read, and stands in for a pin.

use std::io::Write;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use chrono::{DateTime, SecondsFormat};
use krafka::admin::NewTopic;
use krafka::producer::Producer;
use krafka::{Kafka, Record};
use serde_json::json;
use tokio::sync::Mutex;

use crate::client::{AtEpoch, Client, Execute, Failure, Place, Select};
use crate::team::Share;
use crate::workload::halvard::Reading;

/// The number that the first partition has among the regions.
pub const FIRST_REGION: u32 = 1 << 31;
const PATIENCE: Duration = Duration::from_secs(90);
const PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, clap::Args)]
#[group(id = "through_kafka")]
pub struct Args {
    /// With --writer kafka: the brokers, on which a new topic is made.
    #[arg(long, value_name = "HOST:PORT,...", required_if_eq("writer", "kafka"), conflicts_with_all = ["mixed", "corrections"])]
    pub kafka: Option<String>,
    /// Avro needs the nodes to be on this machine, where its schema is served.
    #[arg(long, value_enum, default_value = "json", requires = "kafka")]
    pub kafka_format: Format,
    /// The topic's partitions, for each share.
    #[arg(long, value_name = "N", default_value_t = 12, requires = "kafka", value_parser = clap::value_parser!(u32).range(1..))]
    pub kafka_partitions: u32,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Format {
    Json,
    Avro,
}

/// One share's partitions of the topic.
pub struct Topic {
    name: String,
    format: Format,
    /// A write has its partition to itself until it is queued, so that its offsets are adjacent.
    partitions: Vec<(u32, Mutex<Producer>)>,
}

impl Args {
    async fn connect(&self) -> krafka::Result<Kafka> {
        Kafka::builder(self.kafka.clone().unwrap_or_default()).connect().await
    }

    /// Makes a topic, and has the cluster read it. Returns its name.
    pub async fn create(&self, client: &mut Client, shares: usize) -> anyhow::Result<String> {
        let name = format!("halvard-{}", crate::clock::now());
        let new = NewTopic::new(&name, self.kafka_partitions as i32 * shares as i32, -1)?;
        let made = self.connect().await?.admin().create_topics([new], Default::default()).await?;
        made.into_values().collect::<Result<(), _>>()?;
        let format = match self.kafka_format {
            Format::Json => "'json'".into(),
            Format::Avro => format!("'avro', registry = '{}'", serve_schema().await?),
        };
        for sql in [
            "ALTER TABLE readings ADD IF NOT EXISTS kafka_partition int",
            "CREATE MATERIALIZED VIEW IF NOT EXISTS kafka_counts AS \
             SELECT kafka_partition, count(*) FROM readings GROUP BY 1",
            &format!(
                "CREATE SOURCE IF NOT EXISTS meters INTO readings \
                 FROM KAFKA (brokers = '{}', topic = '{name}', format = {format})",
                self.kafka.as_deref().unwrap_or_default().replace('\'', "''")
            ),
        ] {
            client.insist(&Execute(sql), PATIENCE).await.context(sql.to_owned())?;
        }
        Ok(name)
    }

    pub async fn open(&self, name: String, share: Share) -> anyhow::Result<Topic> {
        let (first, mut partitions) = (self.kafka_partitions * share.index as u32, Vec::new());
        for number in first..first + self.kafka_partitions {
            let builder = self.connect().await?.producer().metrics_push(false);
            partitions.push((number, builder.batch_size(512 << 10).build().await?.into()));
        }
        Ok(Topic { name, format: self.kafka_format, partitions })
    }
}

impl Topic {
    /// The place is after the last record.
    pub async fn send(
        &self,
        lane: usize,
        rows: impl Iterator<Item = Reading>,
    ) -> anyhow::Result<Place> {
        let (partition, producer) = &self.partitions[lane % self.partitions.len()];
        let (mut bytes, mut ends) = (Vec::new(), vec![0]);
        for row in rows {
            match self.format {
                Format::Json => put_json(&row, *partition, &mut bytes)?,
                Format::Avro => put_avro(&row, *partition, &mut bytes),
            }
            ends.push(bytes.len());
        }
        let (bytes, producer, mut deliveries) =
            (Bytes::from(bytes), producer.lock().await, Vec::new());
        for &[start, end] in ends.array_windows() {
            let record = Record::new(&self.name, bytes.slice(start..end));
            deliveries.push(producer.enqueue(record.partition(*partition as i32)).await?);
        }
        drop(producer);
        let mut end = None;
        for delivery in deliveries {
            let offset = delivery.await?.offset as u64;
            ensure!(
                end.replace(offset + 1).is_none_or(|it| it == offset),
                "its offsets have a gap"
            );
        }
        Ok(Place { region: FIRST_REGION + partition, position: end.unwrap_or(0) })
    }
}

/// Waits until the cluster has saved all that was sent, for as long as it gets on.
pub async fn drain(client: &mut Client) -> Result<(), Failure> {
    let (mut least, mut since) = (i64::MAX, tokio::time::Instant::now());
    while least > 0 {
        let ask = Select("SELECT lag_records FROM system.sources WHERE lag_records >= 0", &[]);
        let lag = client.insist(&ask, PATIENCE).await?.rows.first().map(|row| row[0].integer());
        match lag.filter(|lag| *lag < least) {
            Some(lag) => (least, since) = (lag, tokio::time::Instant::now()),
            None if since.elapsed() > PATIENCE => {
                return Err(Failure::Silent("the source is stuck".into()));
            }
            None => {}
        }
        tokio::time::sleep(PAUSE).await;
    }
    Ok(())
}

/// How far an epoch has read each partition. The client goes on reading that epoch.
pub async fn ends_at(
    client: &mut Client,
    epoch: u64,
    patience: Duration,
) -> Result<Vec<Place>, Failure> {
    let counts =
        client.insist(&AtEpoch(epoch, Select("TABLE kafka_counts", &[])), patience).await?;
    let places = counts.rows.iter().map(|row| Place {
        region: FIRST_REGION + row[0].integer() as u32,
        position: row[1].integer() as u64,
    });
    Ok(places.collect())
}

fn put_json(row: &Reading, partition: u32, out: &mut Vec<u8>) -> std::io::Result<()> {
    let ts = DateTime::from_timestamp_micros(row.ts).unwrap_or_default();
    let (ts, Reading { substation, feeder, phase, quality, .. }) =
        (ts.to_rfc3339_opts(SecondsFormat::Micros, true), row);
    let (volts, amps, kw, hz) =
        (row.voltage(), row.current_a(), row.power_kw(), json!(row.frequency_hz()));
    write!(
        out,
        r#"{{"ts":"{ts}","substation_id":{substation},"feeder":{feeder},"phase":{phase},"#
    )?;
    write!(out, r#""quality":{quality},"kafka_partition":{partition},"voltage":{volts},"#)?;
    write!(out, r#""current_a":{amps},"power_kw":{kw},"frequency_hz":{hz}}}"#)
}

fn put_avro(row: &Reading, partition: u32, out: &mut Vec<u8>) {
    let &Reading { ts, substation, feeder, phase, quality, .. } = row;
    out.extend([0, 0, 0, 0, 1]);
    for number in
        [ts, substation.into(), feeder.into(), phase.into(), quality.into(), partition.into()]
    {
        prost::encoding::encode_varint((number << 1 ^ number >> 63) as u64, out);
    }
    out.extend(
        [row.voltage(), row.current_a(), row.power_kw()].map(f64::to_le_bytes).as_flattened(),
    );
    out.push(if row.millihertz.is_some() { 2 } else { 0 });
    out.extend(row.frequency_hz().into_iter().flat_map(f64::to_le_bytes));
}

/// Stands in for a schema registry that has only the schema of [`put_avro`]. Returns its address.
async fn serve_schema() -> std::io::Result<String> {
    let field = |name, of| json!({"name": name, "type": of});
    let mut fields = vec![field("ts", json!({"type": "long", "logicalType": "timestamp-micros"}))];
    fields.extend(
        ["substation_id", "feeder", "phase", "quality", "kafka_partition"]
            .map(|it| field(it, json!("int"))),
    );
    fields.extend(["voltage", "current_a", "power_kw"].map(|it| field(it, json!("double"))));
    fields.push(field("frequency_hz", json!(["null", "double"])));
    let schema = json!({"type": "record", "name": "Reading", "fields": fields});
    let reply = json!({"schema": schema.to_string()}).to_string();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let address = format!("http://{}", listener.local_addr()?);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(reply)).into_future());
    Ok(address)
}
