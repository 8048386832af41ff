//! A Kafka topic that a scenario's source reads, and the client that feeds it.

use futures::future::try_join_all;
use krafka::admin::NewTopic;
use krafka::{Kafka, Record};

use super::Actor;
use crate::record::Failure;

const PARTITIONS: i32 = 3;
/// The last record of each burst cannot be read.
const BURST: i64 = 20;

pub struct Topic {
    /// Also that of its source, and of the schema.
    name: String,
    kafka: Kafka,
}

fn unreached(error: impl ToString) -> Failure {
    Failure::NoAnswer(error.to_string())
}

impl Topic {
    pub async fn create(brokers: &str, name: &str) -> Result<Self, Failure> {
        let kafka = Kafka::builder(brokers).connect().await.map_err(unreached)?;
        let new = NewTopic::new(name, PARTITIONS, 1).map_err(unreached)?;
        let outcomes = kafka.admin().create_topics([new], Default::default()).await;
        for outcome in outcomes.map_err(unreached)?.into_values() {
            outcome.map_err(unreached)?;
        }
        Ok(Self { name: name.into(), kafka })
    }

    pub fn source_sql(&self, brokers: &str) -> String {
        let name = &self.name;
        format!(
            "CREATE SOURCE {name} INTO t FROM KAFKA \
             (brokers = '{brokers}', topic = '{name}', format = 'json', rejects = '{name}.rejects')"
        )
    }
}

impl Actor<'_> {
    /// Sends records until the scenario is over, and waits until the source has saved them all.
    pub(super) async fn feed(&mut self, Topic { name, kafka }: Topic) -> Result<(), Failure> {
        let shared = &self.scenario.shared;
        let producer = kafka.producer().build().await.map_err(unreached)?;
        let mut sent = 0;
        while self.scenario.pause().await.is_ok() {
            self.note_added(shared.recorder.now_us(), [0, BURST]);
            let mut deliveries = Vec::new();
            for key in sent + 1..=sent + BURST {
                let value =
                    if key % BURST == 0 { "{".into() } else { format!(r#"{{"k": -{key}}}"#) };
                let record =
                    Record::new(&name, value.into_bytes()).partition(key as i32 % PARTITIONS);
                deliveries.push(producer.enqueue(record).await.map_err(unreached)?);
            }
            try_join_all(deliveries).await.map_err(unreached)?;
            sent += BURST;
        }
        producer.close().await.map_err(unreached)?;
        let lag = format!("SELECT lag_records FROM system.sources WHERE name = '{name}'");
        self.await_zero(&lag).await?;
        self.note_added(shared.recorder.now_us(), [sent, 0]);
        Ok(())
    }
}
